baton_layer(cli baton_server)
