// What may run away from its session's fiber, how aggregates may be split, and how much work it is.
#pragma once

#include <optional>
#include <vector>

#include "sql/plan/node.h"

namespace baton::sql::plan {

// Whether the step's own expressions and subqueries are free of side effects and of the session.
bool is_portable(const Node& node, const Plan& plan);
// The same for a whole tree, which must also read only tables.
bool is_portable_tree(const Node& node, const Plan& plan);

// Columns such that the steps can merge if their input is split by them. With DISTINCT, each value
// must be counted in one piece only.
std::optional<std::vector<ColumnId>> merge_condition(const Aggregate& aggregate);

// The ORDER BY of the first call that cannot merge, if there are no keys and every such call has
// one.
std::optional<std::vector<SortKey>> shared_order(const Aggregate& aggregate);

// Its estimated cost, with that of the subqueries that it runs for each row.
double work_of(const Node& node, const Plan& plan);

}  // namespace baton::sql::plan
