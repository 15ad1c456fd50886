baton_layer(txn baton_tree OpenSSL::Crypto)
