// What a table's conditions imply, for an index or a check that they do not name exactly.
#pragma once

#include "sql/plan/planner.h"

namespace baton::sql::plan {

// A stored expression, over the scan's columns. Null if it defines a column of its own.
ExprPtr bind_over_scan(const Planner& planner, const bound::Scan& table, std::string_view sql,
                       types::Type type);

// Whether `required` is true of every row that passes `known`. It may miss that it is.
bool implies(const Conditions& known, const ExprPtr& required);
// Whether the index has every such row.
bool implies_predicate(const Planner& planner, const bound::Scan& table,
                       const catalog::Index& index, const Conditions& known);

// The date or timestamp that a comparison has made into a wider type, or null.
ExprPtr narrow_operand(const Expr& widened);
// A value of that operand's type that it must reach, if the wider value is to reach `bound`.
ExprPtr narrowed_bound(const ExprPtr& bound, types::Type type, bool low);

// If the condition is IS NOT NULL, the least value of its operand's type. Null if that is unknown.
ExprPtr least_value_allowed(const Expr& condition);

// Conditions that read no column of the table, and hold if any row that meets its checks can pass
// `filters`.
Conditions allowed_by_checks(const Planner& planner, const bound::Scan& table,
                             const Conditions& filters);

}  // namespace baton::sql::plan
