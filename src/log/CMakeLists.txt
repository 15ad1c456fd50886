baton_layer(log baton_runtime)
