#include "sql/plan/cost.h"

#include <algorithm>

namespace baton::sql::plan {
double cost_of(const Node& node, std::span<const SortKey> order, double fraction) {
  const Estimate& estimate = node.estimate;
  if (!is_sorted_by(node, order)) {
    // Rows that cannot be among the first few are dropped after one comparison.
    return estimate.total + estimate.rows * cost::kSortRow * std::max(fraction, 0.1);
  }
  return estimate.startup + (estimate.total - estimate.startup) * fraction;
}

double cost_of(const Node& node, const Request& request) {
  return cost_of(node, request.order, std::min(1.0, request.goal / node.estimate.rows));
}

NodePtr cheaper(NodePtr one, NodePtr other, const Request& request) {
  return other && cost_of(*other, request) < cost_of(*one, request) ? std::move(other)
                                                                    : std::move(one);
}

Estimate blocking(const Estimate& input, double input_row_cost, double rows) {
  const double startup = input.total + input.rows * input_row_cost;
  return {rows, startup, startup + rows * cost::kExpression};
}

}  // namespace baton::sql::plan
