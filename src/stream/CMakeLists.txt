pkg_check_modules(libpq REQUIRED IMPORTED_TARGET GLOBAL libpq)

baton_layer(stream baton_catalog PkgConfig::libpq absl::cleanup absl::flat_hash_map)
