pkg_check_modules(idn REQUIRED IMPORTED_TARGET GLOBAL libidn)

baton_layer(catalog baton_txn baton_types absl::flat_hash_map absl::node_hash_map PkgConfig::lz4
            PkgConfig::xxhash PkgConfig::idn)
