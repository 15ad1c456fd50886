find_package(CLI11 REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)

baton_layer(cli baton_server CLI11::CLI11 PkgConfig::libpq PkgConfig::zstd)

add_executable(baton main.cpp allocator.cpp)
if(NOT BATON_SANITIZE)
  # It replaces malloc by being linked first. The sanitizers bring their own.
  find_package(mimalloc REQUIRED)
  target_link_libraries(baton PRIVATE mimalloc)
  target_compile_definitions(baton PRIVATE BATON_MIMALLOC)
endif()
target_link_libraries(baton PRIVATE baton_cli)
