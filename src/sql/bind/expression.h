// Binds one expression in a scope. Aggregate, window and set-returning calls are left with the
// scope, and stand in the result as references to the columns that they will fill.
#pragma once

#include "sql/bind/scope.h"

namespace baton::sql::binding {

ExprPtr bind_expr(Scope& scope, const ast::Expr& expr);
ExprList bind_exprs(Scope& scope, const ast::ExprList& exprs);
ExprPtr bind_in_clause(Scope& scope, const ast::Expr& expr, const Clause& clause);
// For LIMIT and its kin, which cannot read the rows that they count.
ExprPtr bind_without_columns(Scope& scope, const ast::Expr& expr, const Clause& clause);

// Casts to `type`, as the argument of a construct such as AND or LIMIT.
ExprPtr bind_as(Scope& scope, const ast::Expr& expr, TypeId type, std::string_view construct);

// A null condition gives a null expression.
ExprPtr bind_condition(Scope& scope, const ast::ExprPtr& condition, const Clause& clause,
                       std::string_view construct);

std::vector<bound::OrderedExpr> bind_order(Scope& scope, const std::vector<ast::SortKey>& keys);

// For a stored expression. The table's columns come first, so each one's id is its position.
ExprPtr bind_over_row(Binder& binder, const ast::Expr& expr, const catalog::Table& table,
                      std::string_view clause);

}  // namespace baton::sql::binding
