find_package(GTest REQUIRED)
include(GoogleTest)

add_library(test_logger OBJECT support/logger.cpp)
target_link_libraries(test_logger PRIVATE spdlog::spdlog)

# It only ends a test that hangs. ThreadSanitizer slows work on many bytes about tenfold.
if(BATON_SANITIZE STREQUAL thread)
  set(longest_test 1800)
else()
  set(longest_test 600)
endif()

# Each tests/<layer>/ folder becomes one program, <layer>_test.
foreach(layer IN LISTS BATON_LAYERS)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${layer}/*.cpp)
  if(sources)
    add_executable(${layer}_test ${sources} $<TARGET_OBJECTS:test_logger>)
    baton_compile_in_units(${layer}_test ${sources})
    target_include_directories(${layer}_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
    target_compile_definitions(${layer}_test PRIVATE BATON_TESTS_DIR="${CMAKE_CURRENT_SOURCE_DIR}")
    target_link_libraries(${layer}_test PRIVATE baton_${layer} GTest::gmock GTest::gtest_main)
    gtest_discover_tests(${layer}_test TEST_PREFIX ${layer}. DISCOVERY_MODE PRE_TEST
                         NO_PRETTY_VALUES DISCOVERY_TIMEOUT 60 PROPERTIES TIMEOUT ${longest_test})
  endif()
endforeach()

# SQL cases run through a real server and client.
target_link_libraries(sql_test PRIVATE baton_pgwire PkgConfig::libpq)
foreach(rows IN ITEMS all half)
  add_test(NAME sql.Cases.with_${rows}_rows_apart
           COMMAND sql_test --gtest_filter=Cases.write/*:Cases.isolation/*:Cases.schema/*:Cases.partitions/*:Cases.copy/*:Cases.temporary/*:Publications.*)
  set_tests_properties(sql.Cases.with_${rows}_rows_apart
                       PROPERTIES ENVIRONMENT BATON_DEBUG_SIDE=${rows} TIMEOUT ${longest_test})
endforeach()
target_link_libraries(pgwire_test PRIVATE PkgConfig::libpq)
target_sources(paging_test PRIVATE txn/harness.cpp)
target_sources(cli_test PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/allocator.cpp)

# The program as the next release, with one more cluster version. It costs only a link.
add_executable(baton-next support/next_release.cpp $<TARGET_OBJECTS:baton>)
target_link_libraries(baton-next PRIVATE $<TARGET_PROPERTY:baton,LINK_LIBRARIES>)
