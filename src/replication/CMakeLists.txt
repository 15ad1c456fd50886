baton_layer(replication baton_txn OpenSSL::Crypto spdlog::spdlog)
