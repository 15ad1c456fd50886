// Puts the body of a simple function in SQL in the place of a call, where the planner can see it.
#pragma once

#include "sql/bind/scope.h"

namespace baton::sql::binding {

// The one expression that the query selects, or null if it has any other clause.
const ast::Expr* only_expression_of(const ast::Query& query);

// It then evaluates an argument only where the body uses it. A STRICT one needs a strict body too.
bool postgresql_would_inline(const catalog::Routine& routine);

// An expression with the call's value, or null if the call must stay. `args` have the parameters'
// types and order. The caller lists the routine among those that the statement needs the right to.
ExprPtr inline_call(Scope& scope, const catalog::Routine& routine, const ExprList& args);

// A relation with the columns of a call in FROM, or null if the call must stay.
RelPtr inline_rows(Binder& binder, const bound::SetCall& set);

}  // namespace baton::sql::binding
