# libpg_query's raw trees are PostgreSQL's own structs, so their headers must be of its version.
find_library(PG_QUERY_LIBRARY libpg_query.a REQUIRED)

find_package(nlohmann_json REQUIRED)

baton_layer(sql baton_stream nlohmann_json::nlohmann_json absl::cleanup absl::strings absl::flat_hash_map absl::flat_hash_set
            absl::inlined_vector ${PG_QUERY_LIBRARY})
# So that a parse can be stopped: see parse/tokens.cpp.
target_link_options(baton_sql INTERFACE LINKER:--wrap=core_yylex)

target_include_directories(baton_sql SYSTEM PRIVATE ${POSTGRES_SERVER_INCLUDE_DIR})

# PostgreSQL's macros break the library headers that follow them, so its users stay apart.
file(GLOB converters CONFIGURE_DEPENDS parse/convert_*.cpp)
set_source_files_properties(${converters} PROPERTIES UNITY_GROUP UnifiedSource_raw_tree)
set_source_files_properties(parse/parse.cpp parse/tokens.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
