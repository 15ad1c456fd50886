#include "sql/plan/view_calls.h"

#include <algorithm>

#include "catalog/named_objects.h"
#include "sql/bind/expr_tools.h"
#include "sql/bound/routine_call.h"
#include "sql/plan/plan_walk.h"

namespace baton::sql::plan {
namespace {

bool answers_for(const Node& node, catalog::Oid routine) {
  const TableScan* scan = scan_of(node);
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
  for_each_node(plan, [&](const Node& node) {
    for (const catalog::Routine* routine : skippable) {
      if (answers_for(node, routine->oid) &&
          std::ranges::count(plan.statement.routines, routine) == 0) {
        plan.statement.routines.push_back(routine);
      }
    }
    return true;
  });
}

}  // namespace baton::sql::plan
