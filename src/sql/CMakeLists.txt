baton_layer(sql baton_catalog)
