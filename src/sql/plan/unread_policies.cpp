#include "sql/plan/unread_policies.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "catalog/partitions.h"
#include "sql/bind/expr_tools.h"
#include "sql/plan/plan_walk.h"

namespace baton::sql::plan {
namespace {

// Whether constants and parameters alone can make it false.
bool has_fixed_part(const ExprPtr& condition) {
  if (condition->as<bound::And>() != nullptr) {
    return std::ranges::any_of(condition->args, has_fixed_part);
  }
  const bound::Usage usage = usage_of(*condition);
  return usage.read.empty() && !usage.has_subquery &&
         binding::volatility_of(*condition) == types::Volatility::kImmutable;
}

bool may_be_ruled_out(const Node& node) {
  const TableScan* scan = scan_of(node);
  const ExprPtr condition = scan != nullptr                ? scan->filter
                            : node.as<Gate>() != nullptr   ? node.as<Gate>()->condition
                            : node.as<Filter>() != nullptr ? node.as<Filter>()->condition
                                                           : nullptr;
  return condition && has_fixed_part(condition);
}

}  // namespace

void forget_unread_policies(Plan& plan) {
  if (plan.statement.policies.empty()) [[likely]] {
    return;
  }
  absl::flat_hash_set<catalog::Oid> used;
  for_each_node(plan, [&](const Node& node) {
    if (may_be_ruled_out(node)) {
      return false;
    }
    if (const TableScan* scan = scan_of(node)) {
      for (const catalog::Table* table : catalog::lineage_of(*plan.catalog, *scan->table->table)) {
        used.insert(table->oid);
      }
    } else if (const auto* modify = node.as<Modify>();
               modify != nullptr && modify->change->kind != bound::ModifyKind::kDelete) {
      used.insert(modify->change->table->oid);
    }
    return true;
  });
  std::erase_if(plan.statement.policies,
                [&](const bound::PolicyCalls& calls) { return !used.contains(calls.table->oid); });
}

}  // namespace baton::sql::plan
