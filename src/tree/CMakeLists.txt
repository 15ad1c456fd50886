baton_layer(tree baton_pages PkgConfig::lz4)

# At -O2, g++ 12 does not use vector instructions for these loops over bytes.
set_source_files_properties(byte_columns.cpp PROPERTIES COMPILE_OPTIONS -O3)
