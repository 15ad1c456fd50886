// Plans the reading of a table whose rows are computed, such as a system table.
#pragma once

#include "sql/plan/planner.h"

namespace baton::sql::plan {

// A filter that says which relation the rows are about serves as an index would.
NodePtr plan_virtual_scan(Planner& planner, const bound::Scan& scan, Request request);

}  // namespace baton::sql::plan
