# An object of its own, so that a test can link another in its place.
set_source_files_properties(this_release.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

baton_layer(base Threads::Threads fmt::fmt spdlog::spdlog absl::flat_hash_map absl::flat_hash_set
            absl::inlined_vector absl::function_ref absl::cleanup absl::strings PkgConfig::xxhash
            OpenSSL::Crypto PkgConfig::lz4)
