pkg_check_modules(toml REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
pkg_check_modules(curl REQUIRED IMPORTED_TARGET GLOBAL libcurl>=7.88)
pkg_check_modules(pugixml REQUIRED IMPORTED_TARGET GLOBAL pugixml)

baton_layer(server baton_pgwire baton_cluster PkgConfig::toml PkgConfig::prometheus
            PkgConfig::zstd PkgConfig::curl PkgConfig::pugixml)
