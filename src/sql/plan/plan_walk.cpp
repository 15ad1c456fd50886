#include "sql/plan/plan_walk.h"

#include <absl/container/flat_hash_set.h>

namespace baton::sql::plan {

void for_each_node(const Plan& plan, absl::FunctionRef<bool(const Node&)> visit) {
  std::vector<const Node*> left{plan.root.get()};
  for (const auto& [query, subquery] : plan.subqueries) {
    left.push_back(subquery.root.get());
  }
  for (absl::flat_hash_set<const Node*> seen; !left.empty();) {
    const Node& node = *left.back();
    left.pop_back();
    if (seen.insert(&node).second && visit(node)) {
      for (const NodePtr& input : node.inputs) {
        left.push_back(input.get());
      }
    }
  }
}

const TableScan* scan_of(const Node& node) {
  const auto* join = node.as<LookupJoin>();
  return join != nullptr ? &join->lookup : node.as<TableScan>();
}

}  // namespace baton::sql::plan
