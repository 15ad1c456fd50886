add_executable(row_bench row_bench.cpp)
target_link_libraries(row_bench PRIVATE baton_catalog)
