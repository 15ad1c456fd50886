pkg_check_modules(toml REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)

baton_layer(server baton_pgwire baton_cluster PkgConfig::toml)
