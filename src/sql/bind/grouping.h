// GROUP BY and aggregates.
//
// GROUP BY is bound first. A query's own later expressions are bound over its input rows, since
// nobody knows yet whether it aggregates, and read_group() rewrites them afterwards. A subquery
// cannot be rewritten once it is bound, so its references are mapped as they are made.
#pragma once

#include <optional>

#include "sql/bind/targets.h"

namespace baton::sql::binding {

void bind_group_by(Scope& scope, const ast::Select& select, TargetList& targets);

// Adds the call to the query whose columns it reads, which may be an outer one.
ExprPtr bind_group_aggregate(Scope& scope, const ast::FunctionCall& call);
ExprPtr bind_grouping_call(Scope& scope, const ast::ExprList& arguments);

// The column of the group that holds this key, or null. Give `target` if the expression is one.
ExprPtr find_key(const Scope& scope, const ExprPtr& expr, std::optional<std::size_t> target = {});

// Rewrites an expression to read the group's keys. Throws 42803 if it needs more than those.
ExprPtr read_group(Scope& scope, const ExprPtr& expr);
ExprPtr read_group_from_subquery(Scope& scope, const ExprPtr& column, int offset);

// Whether it reads a column that is a key, but not of every grouping set.
bool reads_a_rolled_up_key(const Scope& scope, const bound::Expr& expr);

}  // namespace baton::sql::binding
