// A part of a plan as bytes, for a node of the same release that has the same catalog. That node
// could not plan it alike, since plans depend on what each node has cached.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "sql/plan/node.h"

namespace baton::sql::plan {

// Gives the value of a call that asks the session something and reads no row, such as who the user
// is. None if it fails.
using AskSession = absl::FunctionRef<std::optional<types::Value>(const ExprPtr&)>;

// None if it needs the session for more than that, or a temporary table, a subquery or a step that
// is not shipped.
std::optional<std::string> ship(const Node& root, const Plan& plan, AskSession ask);

// Its output is the root's columns. Throws if the bytes are from another release or catalog.
PlanPtr plan_of_shipped(std::string_view bytes, catalog::CatalogPtr catalog);

}  // namespace baton::sql::plan
