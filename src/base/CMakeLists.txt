baton_layer(base Threads::Threads fmt::fmt spdlog::spdlog absl::flat_hash_map absl::flat_hash_set
            absl::inlined_vector absl::function_ref absl::cleanup absl::strings PkgConfig::xxhash
            OpenSSL::Crypto)
