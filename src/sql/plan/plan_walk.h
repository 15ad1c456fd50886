// Looking through a finished plan.
#pragma once

#include "sql/plan/node.h"

namespace baton::sql::plan {

// Those of its subqueries too, once each. `visit` returns whether to go on to the node's inputs.
void for_each_node(const Plan& plan, absl::FunctionRef<bool(const Node&)> visit);

// Null unless the node itself reads a table.
const TableScan* scan_of(const Node& node);

}  // namespace baton::sql::plan
