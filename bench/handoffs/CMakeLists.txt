add_library(handoff_client STATIC loop.cpp session.cpp stress.cpp)
target_include_directories(handoff_client PUBLIC ..)
target_link_libraries(handoff_client PUBLIC night_client)

foreach(client IN ITEMS stress_imports stress_scans)
  add_executable(${client} ${client}.cpp)
  target_link_libraries(${client} PRIVATE handoff_client)
endforeach()
