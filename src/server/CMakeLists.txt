pkg_check_modules(toml REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)

baton_layer(server baton_pgwire baton_cluster PkgConfig::toml PkgConfig::prometheus
            PkgConfig::zstd)
