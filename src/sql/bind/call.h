// Calls by name: plain functions, aggregates and set-returning functions.
#pragma once

#include <absl/functional/function_ref.h>

#include "sql/bind/scope.h"

namespace baton::sql::binding {

ExprPtr bind_node(Scope& scope, const ast::FunctionCall& call);

// An aggregate's call, whether over a group or a window. Its id is not set.
struct BoundAggregate {
  bound::AggregateCall call;
  Type type;
};
BoundAggregate bind_aggregate_call(Scope& scope, const ast::FunctionCall& call);

// Throws 42809 if a call to something other than an aggregate uses an aggregate's syntax.
void refuse_aggregate_syntax(const ast::FunctionCall& call);

// Has the call run for each of the scope's rows, and gives what stands for its result.
ExprPtr add_set_call(Scope& scope, const ast::FunctionCall& syntax, const ExprPtr& call,
                     std::vector<RecordField> columns);

// Runs the set-returning calls over `input`.
RelPtr expand_sets(RelPtr input, std::span<const PendingSet> sets);
// As in PostgreSQL, equal calls of a volatile set run apart if every call of a set is a whole
// target. Call once all are bound. A target from a star is null.
void separate_sets(Scope& scope, std::span<const ast::Expr* const> targets,
                   absl::FunctionRef<void(std::size_t)> bind_again);

}  // namespace baton::sql::binding
