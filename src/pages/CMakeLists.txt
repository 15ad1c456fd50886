baton_layer(pages baton_log PkgConfig::lz4)
