baton_layer(replication baton_txn)
