// Window functions and their definitions.
#pragma once

#include "sql/bind/scope.h"

namespace baton::sql::binding {

// One that exists only with OVER, as aggregates do not.
bool is_window_function(std::string_view name);

ExprPtr bind_window_call(Scope& scope, const ast::FunctionCall& call);

// Checks the WINDOW clause and makes its names known.
void declare_windows(Scope& scope, std::span<const ast::Window> windows);

// Every expression that the scope's windows read.
std::vector<ExprPtr*> window_inputs(Scope& scope);

RelPtr apply_windows(Scope& scope, RelPtr input);

}  // namespace baton::sql::binding
