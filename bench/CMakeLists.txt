# The night's clients that Python would be too slow for. They take only the libpq helpers from
# src/cli, so measuring PostgreSQL does not need the engine built.
set(cli ${PROJECT_SOURCE_DIR}/src/cli)
add_library(night_client STATIC ${cli}/client/connection.cpp
                                ${cli}/dump/key_ranges.cpp clients/change_stream.cpp
                                clients/mirror.cpp)
target_link_libraries(night_client PUBLIC baton_base nlohmann_json::nlohmann_json PkgConfig::libpq)

foreach(client IN ITEMS night_dump night_lag night_mirror night_payers night_stream)
  add_executable(${client} clients/${client}.cpp)
  target_link_libraries(${client} PRIVATE night_client)
endforeach()
add_library(slow_machine MODULE clients/slow_machine.cpp)
add_executable(delay_line clients/delay_line.cpp)

find_package(CLI11 REQUIRED)
add_executable(storage_bench storage/storage_bench.cpp)
target_link_libraries(storage_bench PRIVATE baton_pages CLI11::CLI11)

add_executable(maps_bench storage/maps_bench.cpp)
target_link_libraries(maps_bench PRIVATE baton_pages CLI11::CLI11)

add_executable(copy_bench copy/copy_bench.cpp)
target_link_libraries(copy_bench PRIVATE baton_sql)

add_executable(commit_probe probe/blank_loans.cpp probe/blank_log.cpp probe/commit_probe.cpp
                            probe/link.cpp probe/responder.cpp)
target_link_libraries(commit_probe PRIVATE baton_base CLI11::CLI11 OpenSSL::SSL)
