pkg_check_modules(gmp REQUIRED IMPORTED_TARGET gmpxx mpfr)
pkg_check_modules(re2 REQUIRED IMPORTED_TARGET re2)

baton_layer(types baton_runtime absl::flat_hash_map absl::flat_hash_set absl::inlined_vector
            absl::strings absl::time OpenSSL::Crypto PkgConfig::gmp PkgConfig::re2
            PkgConfig::xxhash)
