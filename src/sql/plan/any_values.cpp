#include "sql/plan/any_values.h"

#include <algorithm>

#include "sql/plan/node.h"

namespace baton::sql::plan {
namespace {

template <typename... Steps>
bool is_one_of_steps(const Node& node) {
  return (std::holds_alternative<Steps>(node.step) || ...);
}

bool reads_only_by_keys(const Node& node, int& ranges) {
  if (const auto* scan = node.as<TableScan>()) {
    return scan->is_lookup() || (!scan->filter && !scan->skips() && ++ranges == 1);
  }
  return is_one_of_steps<Values, ExpandSets, Gate, Project, LookupJoin, Aggregate, Distinct, Sort,
                         Limit, Materialize, With, CteScan, Lock, Modify>(node) &&
         std::ranges::all_of(
             node.inputs, [&](const NodePtr& input) { return reads_only_by_keys(*input, ranges); });
}

}  // namespace

bool suits_any_values(const Plan& plan) {
  int ranges = 0;
  return plan.use_of_values == UseOfValues::kNone && reads_only_by_keys(*plan.root, ranges) &&
         std::ranges::all_of(plan.subqueries, [&](const auto& entry) {
           return reads_only_by_keys(*entry.second.root, ranges);
         });
}

}  // namespace baton::sql::plan
