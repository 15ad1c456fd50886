// pg_stat_activity and pg_locks, and the functions that go with them.
#pragma once

#include <vector>

#include "catalog/shape.h"
#include "types/registry.h"

namespace baton::sql {

void add_activity_tables(std::vector<catalog::Table>& tables);
void add_activity_functions(types::Registry& registry);

}  // namespace baton::sql
