#include "catalog/extensions.h"

#include <algorithm>

#include "types/absent.h"

namespace baton::catalog {

std::span<const KnownExtension> known_extensions() {
  static constexpr KnownExtension kAll[] = {
      {"btree_gin", "1.3", ""},
      {"btree_gist", "1.7", ""},
      {"pg_stat_statements", "1.10", ""},
      {"pg_trgm", "1.6", R"(
         CREATE FUNCTION similarity(text, text) RETURNS real LANGUAGE sql IMMUTABLE
           AS 'SELECT pg_catalog.baton_similarity($1, $2)')",
       "% <% %> <<% %>> <<-> <->> <<<-> <->>> set_limit show_limit show_trgm similarity_dist "
       "similarity_op strict_word_similarity* word_similarity*"},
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
           AS 'SELECT pg_catalog.gen_random_uuid()')",
       "armor crypt dearmor decrypt decrypt_iv encrypt encrypt_iv gen_salt pgp_*"},
      {"unaccent", "1.1", R"(
         CREATE FUNCTION unaccent(text) RETURNS text LANGUAGE sql STABLE
           AS 'SELECT pg_catalog.baton_plain_letters($1)')",
       "unaccent"},
      {"uuid-ossp", "1.1", R"(
         CREATE FUNCTION uuid_generate_v4() RETURNS uuid LANGUAGE sql
           AS 'SELECT pg_catalog.gen_random_uuid()')",
       "uuid_generate_v1 uuid_generate_v1mc uuid_generate_v3 uuid_generate_v5 uuid_nil uuid_ns_*"},
  };
  return kAll;
}

const Routine* former_unaccent(const Catalog& catalog) {
  for (const Routine* each : catalog.routines_named("unaccent")) {
    if (each->extension != kNoOid && each->body == "SELECT pg_catalog.baton_unaccent($1)") {
      return each;
    }
  }
  return nullptr;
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

bool is_lacking_in_extension(const Catalog& catalog, std::string_view name) {
  return std::ranges::any_of(known_extensions(), [&](const KnownExtension& each) {
    return types::is_listed(each.lacking, name) &&
           schema_with_extension(catalog, each.name) != nullptr;
  });
}

}  // namespace baton::catalog
