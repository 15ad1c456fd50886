baton_layer(server baton_pgwire baton_cluster)
