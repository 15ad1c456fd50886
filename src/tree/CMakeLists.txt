baton_layer(tree baton_pages PkgConfig::lz4)

# At -O2, g++ 12 neither unrolls these loops over rows nor uses vector instructions for them.
set_source_files_properties(bit_column.cpp format_3_node.cpp node_packer.cpp outliers.cpp
                            packed_node.cpp symbols.cpp
                            PROPERTIES COMPILE_OPTIONS "-O3;-funroll-loops")
