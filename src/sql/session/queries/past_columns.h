// Which table and columns in an earlier or later catalog stand for today's.
//
// Each is the same object if that existed then, whatever its name was. Otherwise it is the one of
// the same name, provided that this has been dropped since: so a table or column that was dropped
// by mistake can be made again and filled.
#pragma once

#include <span>
#include <string>

#include "catalog/catalog.h"

namespace baton::sql {

// A SELECT for the catalog `then`, which gives those columns of today's table in today's base
// types. Throws 42P01 or 42703 if one did not exist, and 42804 if it had values of another type.
std::string query_of_past(const catalog::Table& table,
                          std::span<const catalog::ColumnPosition> positions,
                          const catalog::Catalog& now, const catalog::Catalog& then);

}  // namespace baton::sql
