baton_layer(pages baton_log)
