// What may run away from its session's fiber, and how much work it is.
#pragma once

#include "sql/plan/node.h"

namespace baton::sql::plan {

// Whether the step's own expressions and subqueries are free of side effects and of the session.
bool is_portable(const Node& node, const Plan& plan);
// The same for a whole tree, which must also read only tables.
bool is_portable_tree(const Node& node, const Plan& plan);

// Its estimated cost, with that of the subqueries that it runs for each row.
double work_of(const Node& node, const Plan& plan);

}  // namespace baton::sql::plan
