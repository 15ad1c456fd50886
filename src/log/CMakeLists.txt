baton_layer(log baton_io)
