# baton_layer(<name> <library>...) builds every source under the current folder, apart from
# a program's own main.cpp and allocator.cpp, as the static library baton_<name>.
function(baton_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.h)
  list(FILTER sources EXCLUDE REGEX "/(main|allocator)\\.cpp$")
  add_library(baton_${name} STATIC CMakeLists.txt ${sources})
  baton_compile_in_units(baton_${name} ${sources})
  set_target_properties(baton_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(baton_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(baton_${name} PUBLIC ${ARGN})
endfunction()
