// Operators, and the syntax built on them: row comparisons, IN, BETWEEN, ANY and subqueries.
#pragma once

#include "sql/bind/scope.h"

namespace baton::sql::binding {

ExprPtr bind_node(Scope& scope, const ast::Operator& op);
ExprPtr bind_node(Scope& scope, const ast::ArrayComparison& comparison);
ExprPtr bind_node(Scope& scope, const ast::IsDistinct& test);
ExprPtr bind_node(Scope& scope, const ast::InList& in);
ExprPtr bind_node(Scope& scope, const ast::Between& between);
ExprPtr bind_node(Scope& scope, const ast::Subquery& subquery);

ExprPtr null_if_equal(Binder& binder, const ExprPtr& left, const ExprPtr& right);

// The one row of a subquery as a record, or NULL.
ExprPtr bind_row_subquery(Scope& scope, const ast::Query& query);

// The type that the items of an IN list have in common with its value, if any.
std::optional<TypeId> type_of_list(const ExprPtr& value, ExprList args);

}  // namespace baton::sql::binding
