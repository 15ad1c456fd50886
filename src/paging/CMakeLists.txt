baton_layer(paging baton_replication)
