# The night's clients that Python would be too slow for.
foreach(client IN ITEMS night_dump night_lag)
  add_executable(${client} clients/${client}.cpp)
  target_link_libraries(${client} PRIVATE baton_cli)
endforeach()
