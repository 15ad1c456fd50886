// The immutable functions and the orders of keys that a release has corrected.
//
// What an earlier release worked out with them and stored is no longer what this one would.
#pragma once

#include <string_view>

#include "catalog/catalog.h"

namespace baton::sql::ddl {

// Each is false for a table whose shape this release has written.
bool is_outdated(const catalog::Table& table, std::string_view sql, types::Type type,
                 const catalog::Catalog& catalog);
bool is_outdated(const catalog::Table& table, const catalog::Index& index,
                 const catalog::Catalog& catalog);

}  // namespace baton::sql::ddl
