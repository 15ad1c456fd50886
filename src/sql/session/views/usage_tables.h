// PostgreSQL's views of cumulative statistics, which count what this node has done since it opened
// its data. A figure that Baton does not keep is NULL.
#pragma once

#include <vector>

#include "catalog/shape.h"
#include "types/registry.h"

namespace baton::sql {

void add_usage_tables(std::vector<catalog::Table>& tables);
void add_usage_functions(types::Registry& registry);

}  // namespace baton::sql
