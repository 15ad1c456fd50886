#include "catalog/extensions.h"

#include <algorithm>

namespace baton::catalog {

std::span<const KnownExtension> known_extensions() {
  static constexpr KnownExtension kAll[] = {
      {"btree_gin", "1.3", ""},
      {"btree_gist", "1.7", ""},
      {"pg_stat_statements", "1.10", ""},
      {"pg_trgm", "1.6", R"(
         CREATE FUNCTION similarity(text, text) RETURNS real LANGUAGE sql IMMUTABLE
           AS 'SELECT pg_catalog.baton_similarity($1, $2)')"},
      {"pgcrypto", "1.3", R"(
         CREATE FUNCTION digest(text, text) RETURNS bytea LANGUAGE sql IMMUTABLE
           AS 'SELECT pg_catalog.baton_digest($1, $2)';
         CREATE FUNCTION digest(bytea, text) RETURNS bytea LANGUAGE sql IMMUTABLE
           AS 'SELECT pg_catalog.baton_digest($1, $2)';
         CREATE FUNCTION hmac(text, text, text) RETURNS bytea LANGUAGE sql IMMUTABLE
           AS 'SELECT pg_catalog.baton_hmac($1, $2, $3)';
         CREATE FUNCTION hmac(bytea, bytea, text) RETURNS bytea LANGUAGE sql IMMUTABLE
           AS 'SELECT pg_catalog.baton_hmac($1, $2, $3)';
         CREATE FUNCTION gen_random_bytes(int) RETURNS bytea LANGUAGE sql
           AS 'SELECT pg_catalog.baton_gen_random_bytes($1)';
         CREATE FUNCTION gen_random_uuid() RETURNS uuid LANGUAGE sql
           AS 'SELECT pg_catalog.gen_random_uuid()')"},
      {"unaccent", "1.1", R"(
         CREATE FUNCTION unaccent(text) RETURNS text LANGUAGE sql STABLE
           AS 'SELECT pg_catalog.baton_unaccent($1)')"},
      {"uuid-ossp", "1.1", R"(
         CREATE FUNCTION uuid_generate_v4() RETURNS uuid LANGUAGE sql
           AS 'SELECT pg_catalog.gen_random_uuid()')"},
  };
  return kAll;
}

const Schema* schema_with_extension(const Catalog& catalog, std::string_view name) {
  for (const Schema& schema : catalog.schemas()) {
    if (name == kBuiltInExtension
            ? schema.oid == kSystemSchema
            : std::ranges::count(schema.extensions, name, &Extension::name) != 0) {
      return &schema;
    }
  }
  return nullptr;
}

}  // namespace baton::catalog
