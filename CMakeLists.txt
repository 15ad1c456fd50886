cmake_minimum_required(VERSION 3.25)
project(baton VERSION 0.7.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

set(BATON_SANITIZE "" CACHE STRING "Sanitizers to build with: address,undefined or thread")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer)
# So that neither the program nor the compiler's cache depends on where the checkout is.
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)
add_compile_definitions(BATON_VERSION="${PROJECT_VERSION}")
# g++ 12 reports these falsely inside std::string and std::optional.
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized>")
# It takes every source of a unit for a header, where a private type would be a mistake.
add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
# A unit needs about a gigabyte anyway, and collecting garbage below that costs an eighth more time.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:--param=ggc-min-heapsize=1000000>)
if(BATON_SANITIZE)
  add_compile_options(-O1 -fsanitize=${BATON_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${BATON_SANITIZE})
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(OpenSSL REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET liblz4)

include(cmake/units.cmake)
include(cmake/layers.cmake)

# Each layer uses only those before it.
set(BATON_LAYERS
    base runtime io log pages tree txn types catalog stream sql replication paging cluster pgwire server cli)
foreach(layer IN LISTS BATON_LAYERS)
  add_subdirectory(src/${layer})
endforeach()

# The same holds for the folders of src/sql.
set(BATON_SQL_STAGES ast,parse,bound,bind,plan,exec,copy,ddl,roles,system,check,session)
list(JOIN BATON_LAYERS , layers)
set(check_includes -DROOT=${PROJECT_SOURCE_DIR}/src -P ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake)
add_custom_target(check_includes
                  COMMAND ${CMAKE_COMMAND} -DORDER=${layers} ${check_includes}
                  COMMAND ${CMAKE_COMMAND} -DORDER=${BATON_SQL_STAGES} -DPREFIX=sql/ ${check_includes})
add_dependencies(baton check_includes)

add_subdirectory(packaging)
add_subdirectory(bench)
add_subdirectory(bench/engine)
add_subdirectory(bench/handoffs)
add_subdirectory(bench/rows)

include(CTest)
if(BUILD_TESTING)
  add_subdirectory(tests)
endif()
