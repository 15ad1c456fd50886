baton_layer(types baton_runtime)
