// Works out what constants decide, so that the planner meets each condition in one spelling.
//
// Invariant: the result gives the same values, and raises no error that the original does not. A
// call that fails is left for the run, which may never reach it.
#pragma once

#include <span>

#include "base/arena.h"
#include "sql/plan/conditions.h"
#include "types/registry.h"

namespace baton::sql::plan {

// With `parameters`, their values take their places, and must outlive the result. New constants go
// to `arena`.
RelPtr simplify(const RelPtr& rel, const types::Registry& functions, Arena& arena,
                std::span<const types::Value> parameters);
ExprPtr simplify(const ExprPtr& expr, const types::Registry& functions, Arena& arena);

// Whether the call is immutable, needs nothing of a session, and is quick on short arguments.
bool can_fold(const Expr& call);

}  // namespace baton::sql::plan
