find_package(nlohmann_json REQUIRED GLOBAL)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)

baton_layer(cluster baton_paging nlohmann_json::nlohmann_json PkgConfig::httplib absl::strings)
