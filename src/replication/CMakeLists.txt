baton_layer(replication baton_txn OpenSSL::Crypto PkgConfig::lz4 spdlog::spdlog)
