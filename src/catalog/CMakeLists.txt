baton_layer(catalog baton_txn baton_types)
