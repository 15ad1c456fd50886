// Calls of users' functions and procedures.
//
// A call is bound as one of a function that the session provides (bound/routine_call.h). Its
// arguments are then in the parameters' order, with defaults filled in and variadic ones in an
// array.
#pragma once

#include "sql/bind/scope.h"

namespace baton::sql::binding {

// Null if the call means a built-in function, or if no user's has its name.
ExprPtr bind_routine_call(Scope& scope, const ast::FunctionCall& call, const ExprList& args);

// As volatility_of(), but it believes a user's function that says it is immutable.
types::Volatility declared_volatility(const bound::Expr& expr, const catalog::Catalog& catalog);

// The variable that the path names. Null if there is none, or a column takes precedence.
ExprPtr bind_variable(Binder& binder, std::span<const std::string> path, bool names_column);

}  // namespace baton::sql::binding
