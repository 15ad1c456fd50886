// The tables of pg_catalog. Their rows are computed from the statement's catalog.
#pragma once

#include <vector>

#include "catalog/shape.h"

namespace baton::sql::system {

struct Definition {
  catalog::Oid oid;
  std::string_view name;
  catalog::VirtualRows rows;
  // Each is name:type. One that wanted_tables() goes by is name:type:key, with a key of "table",
  // "name", "schema", "type" or "typename".
  std::string_view columns;
};

catalog::Table make_table(const Definition& definition,
                          catalog::Oid schema = catalog::kSystemSchema);

// For catalog::Manager's constructor.
std::vector<catalog::Table> system_tables();

}  // namespace baton::sql::system
