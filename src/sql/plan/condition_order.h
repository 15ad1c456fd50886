// Which of a row's conditions is tested first.
//
// One condition often guards another that would fail, as a test of a tag guards a cast. Those that
// are harmless come first. Among the rest the order is PostgreSQL's, by how many calls each makes,
// so what succeeds there does here.
#pragma once

#include "sql/plan/conditions.h"

namespace baton::sql::plan {

// Whether the values of `columns` can neither make it fail nor appear in its error.
bool is_harmless(const Expr& expr, const ColumnSet& columns);

Conditions in_order_of_testing(Conditions conditions);

// Their AND, in that order. Null for none.
ExprPtr all_of(Conditions conditions);

}  // namespace baton::sql::plan
