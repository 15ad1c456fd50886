baton_layer(replication baton_catalog OpenSSL::Crypto PkgConfig::lz4 spdlog::spdlog)
