baton_layer(runtime baton_base)
