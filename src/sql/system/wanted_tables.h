// Lets a query about one relation cost the same however many there are.
#pragma once

#include <string_view>
#include <vector>

#include "catalog/virtual_table.h"

namespace baton::sql::system {

// The columns of a system table that say which relation a row is about. Any may be left out.
struct Subject {
  std::string_view oid;
  std::string_view schema_name;
  std::string_view name;
};

// In OID order, every table whose rows, or whose indexes' rows, the query may keep.
std::vector<const catalog::Table*> wanted_tables(const catalog::VirtualContext& context,
                                                 const Subject& subject);

}  // namespace baton::sql::system
