// The extensions of PostgreSQL's whose work is built in. Creating one only gives a schema its
// functions, under the names that users' SQL expects.
#pragma once

#include <span>
#include <string_view>

#include "catalog/catalog.h"

namespace baton::catalog {

struct KnownExtension {
  std::string_view name;
  std::string_view version;
  std::string_view functions;  // CREATE FUNCTION statements.
  std::string_view lacking;    // Names of its other functions and operators, as absent.h lists.
};

inline constexpr std::string_view kBuiltInExtension = "plpgsql";  // Always in pg_catalog.

std::span<const KnownExtension> known_extensions();

// That of unaccent(). Release 0.4.0 gave it one that knows fewer letters.
inline constexpr std::string_view kUnaccentBody = "SELECT pg_catalog.baton_plain_letters($1)";
// Null unless it is there and still has the other.
const Routine* former_unaccent(const Catalog& catalog);

// Null unless it has been created.
const Schema* schema_with_extension(const Catalog& catalog, std::string_view name);

// Whether an extension that has been created has such a function or operator only in PostgreSQL.
bool is_lacking_in_extension(const Catalog& catalog, std::string_view name);

}  // namespace baton::catalog
