// pg_stat_activity and pg_locks.
#pragma once

#include <vector>

#include "catalog/shape.h"

namespace baton::sql {

void add_activity_tables(std::vector<catalog::Table>& tables);

}  // namespace baton::sql
