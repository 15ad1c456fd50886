#include "sql/plan/cost.h"

#include <algorithm>

namespace baton::sql::plan {
namespace {

constexpr double kUnknownFraction = 0.5;
constexpr double kNullFraction = 0.05;

double equal_fraction(const Planner& planner, const Expr& left, const Expr& right) {
  const std::optional<double> left_values = planner.distinct_values(left);
  const std::optional<double> right_values = planner.distinct_values(right);
  if (!left_values && !right_values) {
    return 1 / kDefaultDistinctValues;
  }
  return 1 / std::max(left_values.value_or(1), right_values.value_or(1));
}

double comparison_fraction(const Planner& planner, const Comparison& comparison) {
  switch (comparison.op) {
    case types::Comparison::kEq:
      return equal_fraction(planner, *comparison.left, *comparison.right);
    case types::Comparison::kNe:
      return 1 - equal_fraction(planner, *comparison.left, *comparison.right) / 2;
    default:
      return kOpenRangeFraction;
  }
}

}  // namespace

double selectivity(const Planner& planner, const Expr& condition) {
  if (const std::optional<Comparison> comparison = as_comparison(condition)) {
    return comparison_fraction(planner, *comparison);
  }
  const auto any_of = [&](double values) {
    return std::min(1.0, values * equal_fraction(planner, *condition.args[0], *condition.args[1]));
  };
  return std::visit(bound::Overloaded{
                        [&](const bound::And&) { return selectivity(planner, condition.args); },
                        [&](const bound::Or&) {
                          double missed = 1;
                          for (const ExprPtr& arg : condition.args) {
                            missed *= 1 - selectivity(planner, *arg);
                          }
                          return 1 - missed;
                        },
                        [&](const bound::Not&) {
                          return std::max(kNullFraction,
                                          1 - selectivity(planner, *condition.args[0]));
                        },
                        [&](const bound::IsNull&) { return kNullFraction; },
                        [&](const bound::InList&) { return any_of(condition.args.size() - 1); },
                        [&](const bound::ArrayCompare& compare) {
                          return compare.all ? kUnknownFraction : any_of(kDefaultArrayLength);
                        },
                        [](const auto&) { return kUnknownFraction; },
                    },
                    condition.node);
}

double selectivity(const Planner& planner, const Conditions& conditions) {
  double fraction = 1;
  for (const ExprPtr& condition : conditions) {
    fraction *= selectivity(planner, *condition);
  }
  return fraction;
}

double group_count(const Planner& planner, std::span<const ColumnId> keys, double input_rows) {
  double groups = 1;
  for (const ColumnId key : keys) {
    groups *= planner.distinct_values(*planner.statement().reference(key))
                  .value_or(kDefaultDistinctValues);
  }
  return std::max(1.0, std::min(groups, input_rows));
}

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

Estimate blocking(const Estimate& input, double input_row_cost, double rows) {
  const double startup = input.total + input.rows * input_row_cost;
  return {rows, startup, startup + rows * cost::kExpression};
}

}  // namespace baton::sql::plan
