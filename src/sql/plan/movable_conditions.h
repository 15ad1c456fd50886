// Which conditions may be tested earlier than the statement says.
#pragma once

#include "sql/plan/conditions.h"

namespace baton::sql::plan {

// Whether values of `columns` that are equal, as 1.0 and 1.00 are, all pass or all fail. Only then
// does it keep or drop whole groups.
bool treats_equals_alike(const Expr& condition, const ColumnSet& columns);

// Whether no value of `columns` makes it fail, so that it may meet rows that nobody asked about.
bool takes_any_row(const ExprPtr& condition, const ColumnSet& columns);

// Removes those that `may_move` picks, and returns them.
Conditions take_movable(Conditions& conditions, absl::FunctionRef<bool(const ExprPtr&)> may_move);

}  // namespace baton::sql::plan
