#include "sql/plan/view_calls.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "catalog/named_objects.h"
#include "sql/bind/expr_tools.h"
#include "sql/bound/routine_call.h"
#include "sql/plan/node.h"

namespace baton::sql::plan {

// A policy may call the same routine, so a call is known by its first argument, which its copies
// share.
void list_routines_of_views(Plan& plan) {
  if (plan.statement.calls_in_views.empty()) [[likely]] {
    return;
  }
  absl::flat_hash_set<const Expr*> made;
  absl::flat_hash_set<catalog::Oid> in_predicates;
  const auto note_call = [&](const Expr& expr) {
    if (bound::called_routine(expr) != catalog::kNoOid) {
      made.insert(expr.args[0].get());
    }
    return false;
  };
  std::vector<const Node*> left{plan.root.get()};
  for (const auto& [query, subquery] : plan.subqueries) {
    left.push_back(subquery.root.get());
    if (subquery.exists_test) {
      binding::any_node(*subquery.exists_test, note_call);
    }
  }
  for (absl::flat_hash_set<const Node*> seen; !left.empty();) {
    const Node& node = *left.back();
    left.pop_back();
    for_each_expression(node, [&](const Expr& expr) { binding::any_node(expr, note_call); });
    const auto* join = node.as<LookupJoin>();
    if (const TableScan* scan = join != nullptr ? &join->lookup : node.as<TableScan>();
        scan != nullptr && scan->index != nullptr) {
      const std::vector<catalog::Oid> used = catalog::objects_in(scan->index->predicate_sql);
      in_predicates.insert(used.begin(), used.end());
    }
    for (const NodePtr& input : node.inputs) {
      if (seen.insert(input.get()).second) {
        left.push_back(input.get());
      }
    }
  }
  for (const ExprPtr& call : std::exchange(plan.statement.calls_in_views, {})) {
    const catalog::Routine* routine = plan.catalog->find_routine(bound::called_routine(*call));
    if ((made.contains(call->args[0].get()) || in_predicates.contains(routine->oid)) &&
        std::ranges::count(plan.statement.routines, routine) == 0) {
      plan.statement.routines.push_back(routine);
    }
  }
}

}  // namespace baton::sql::plan
