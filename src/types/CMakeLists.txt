pkg_check_modules(gmp REQUIRED IMPORTED_TARGET gmpxx mpfr)
pkg_check_modules(re2 REQUIRED IMPORTED_TARGET re2)

baton_layer(types baton_runtime absl::flat_hash_map absl::flat_hash_set absl::inlined_vector
            absl::strings absl::time OpenSSL::Crypto PkgConfig::gmp PkgConfig::re2
            PkgConfig::xxhash)

# The names of PostgreSQL's functions that are written in C, for absent.cpp.
find_path(POSTGRES_SERVER_INCLUDE_DIR nodes/parsenodes.h
          PATHS /usr/include/postgresql/15/server NO_DEFAULT_PATH REQUIRED)
file(STRINGS ${POSTGRES_SERVER_INCLUDE_DIR}/utils/fmgroids.h names REGEX "^#define F_")
list(TRANSFORM names REPLACE "^#define F_([A-Z0-9_]+) .*" "\"\\1\",\n")
string(TOLOWER "${names}" names)
string(REPLACE ";" "" names "${names}")
file(GENERATE OUTPUT generated/postgres_functions.inc CONTENT "${names}")
target_include_directories(baton_types PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
