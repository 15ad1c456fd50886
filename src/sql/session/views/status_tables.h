#pragma once

#include <vector>

#include "catalog/shape.h"

namespace baton::sql {

// The system tables that show sessions at work, such as pg_stat_activity and baton_horizon.
void add_status_tables(std::vector<catalog::Table>& tables);

}  // namespace baton::sql
