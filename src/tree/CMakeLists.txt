baton_layer(tree baton_pages PkgConfig::lz4)
