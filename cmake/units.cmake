# Nearly all of a source's compile time goes to its headers, so sources are compiled several to a
# unit. Two sources of a folder must therefore not give one name to private things.
option(BATON_UNITY "Compile several sources as one unit" ON)
set(BATON_UNIT_SOURCES 14 CACHE STRING "The most sources that a folder's units have on average")

# baton_compile_in_units(<target> <source>...) shares each folder's sources out by a hash of their
# names, so that a new file changes one unit and the compiler's cache keeps the others. A source
# with options of its own is compiled alone.
function(baton_compile_in_units target)
  set_target_properties(
    ${target} PROPERTIES UNITY_BUILD ${BATON_UNITY} UNITY_BUILD_MODE GROUP
    UNITY_BUILD_CODE_BEFORE_INCLUDE "// NOLINTNEXTLINE(bugprone-suspicious-include)")
  set(sources ${ARGN})
  list(FILTER sources INCLUDE REGEX "\\.cpp$")
  set(folders ${sources})
  list(TRANSFORM folders REPLACE "/[^/]*$" "")
  foreach(source folder IN ZIP_LISTS sources folders)
    set(neighbours 0)
    foreach(other IN LISTS folders)
      if(other STREQUAL folder)
        math(EXPR neighbours "${neighbours} + 1")
      endif()
    endforeach()
    math(EXPR units "(${neighbours} + ${BATON_UNIT_SOURCES} - 1) / ${BATON_UNIT_SOURCES}")
    cmake_path(GET source FILENAME name)
    string(MD5 hash ${name})
    string(SUBSTRING ${hash} 0 6 hash)
    math(EXPR unit "0x${hash} % ${units}")
    file(RELATIVE_PATH group ${PROJECT_SOURCE_DIR} ${folder})
    # clang-tidy's analyzer looks into the sources of a unit only if its name has this word.
    string(MAKE_C_IDENTIFIER UnifiedSource_${group}_${unit} group)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()
endfunction()
