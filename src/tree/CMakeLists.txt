baton_layer(tree baton_pages PkgConfig::lz4)

# At -O2, g++ 12 neither unrolls these loops over bytes nor uses vector instructions for them.
set_source_files_properties(byte_columns.cpp packed_node.cpp PROPERTIES COMPILE_OPTIONS
                            "-O3;-funroll-loops")
