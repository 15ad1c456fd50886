#include "sql/plan/view_calls.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "catalog/named_objects.h"
#include "sql/bind/expr_tools.h"
#include "sql/bound/routine_call.h"
#include "sql/plan/node.h"

namespace baton::sql::plan {
namespace {

bool answers_for(const Node& node, catalog::Oid routine) {
  const auto* join = node.as<LookupJoin>();
  const TableScan* scan = join != nullptr ? &join->lookup : node.as<TableScan>();
  if (scan == nullptr || scan->index == nullptr ||
      std::ranges::count(catalog::objects_used_by(*scan->index), routine) == 0) {
    return false;
  }
  const auto is_call = [&](const Expr& expr) { return bound::called_routine(expr) == routine; };
  return std::ranges::count(catalog::objects_in(scan->index->predicate_sql), routine) != 0 ||
         std::ranges::any_of(scan->key_conditions, [&](const ExprPtr& test) {
           return binding::any_node(*test, is_call);
         });
}

}  // namespace

void list_routines_of_views(Plan& plan) {
  std::vector<const catalog::Routine*> skippable =
      std::exchange(plan.statement.skippable_routines, {});
  if (skippable.empty()) [[likely]] {
    return;
  }
  std::vector<const Node*> left{plan.root.get()};
  for (const auto& [query, subquery] : plan.subqueries) {
    left.push_back(subquery.root.get());
  }
  for (absl::flat_hash_set<const Node*> seen; !left.empty();) {
    const Node& node = *left.back();
    left.pop_back();
    for (const catalog::Routine* routine : skippable) {
      if (answers_for(node, routine->oid) &&
          std::ranges::count(plan.statement.routines, routine) == 0) {
        plan.statement.routines.push_back(routine);
      }
    }
    for (const NodePtr& input : node.inputs) {
      if (seen.insert(input.get()).second) {
        left.push_back(input.get());
      }
    }
  }
}

}  // namespace baton::sql::plan
