// The tables of pg_catalog. Their rows are computed from the statement's catalog.
#pragma once

#include <vector>

#include "catalog/shape.h"

namespace baton::sql::system {

struct Definition {
  catalog::Oid oid;
  std::string_view name;
  catalog::VirtualRows rows;
  std::string_view columns;  // Each is name:type.
};

catalog::Table make_table(const Definition& definition,
                          catalog::Oid schema = catalog::kSystemSchema);

// For catalog::Manager's constructor.
std::vector<catalog::Table> system_tables();

}  // namespace baton::sql::system
