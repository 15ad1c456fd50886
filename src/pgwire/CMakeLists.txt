baton_layer(pgwire baton_sql OpenSSL::Crypto)
