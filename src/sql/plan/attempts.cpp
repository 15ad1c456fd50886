// A plan that stops early is quick only if the rows that it wants come early, which no estimate
// tells. So it is tried for a while, and a plan that does not depend on luck is kept beside it.
#include <algorithm>

#include "sql/plan/cost.h"

namespace baton::sql::plan {
namespace {

// A CTE that was left half run would stay so.
bool can_be_given_up(const Node& node) {
  return node.as<With>() == nullptr && node.as<CteScan>() == nullptr &&
         node.as<ExternalRows>() == nullptr &&
         std::ranges::all_of(node.inputs,
                             [](const NodePtr& input) { return can_be_given_up(*input); });
}

bool may_drop_most_rows(const Node& node, Estimator& estimator) {
  constexpr double kFewPass = 0.25;
  const auto* join = node.as<LookupJoin>();
  const auto* scan = join != nullptr ? &join->lookup : node.as<TableScan>();
  // A filter repeats any further bounds, which already keep those rows away.
  return (scan != nullptr && scan->filter && scan->low.further.empty() &&
          scan->high.further.empty() && estimator.selectivity(*scan->filter) < kFewPass) ||
         (node.as<Either>() == nullptr &&
          std::ranges::any_of(node.inputs, [&](const NodePtr& input) {
            return (node.as<Limit>() == nullptr &&
                    node.estimate.rows < kFewPass * input->estimate.rows) ||
                   may_drop_most_rows(*input, estimator);
          }));
}

// What it costs if the limits below never get their rows.
double cost_without_luck(const Node& node, Estimator& estimator) {
  if (node.as<Limit>() != nullptr && node.input().estimate.total > cost::kWorthASecondLook &&
      may_drop_most_rows(node, estimator)) {
    return cost_without_luck(node.input(), estimator);
  }
  double total = node.estimate.total;
  for (const NodePtr& input : node.inputs) {
    total += node.as<Attempt>() == nullptr
                 ? cost_without_luck(*input, estimator) - input->estimate.total
                 : 0;
  }
  return total;
}

bool has_attempt(const Node& node) {
  return node.as<Attempt>() != nullptr ||
         std::ranges::any_of(node.inputs, [](const NodePtr& input) { return has_attempt(*input); });
}

double cost_of_scans(const Node& node) {
  double total = node.inputs.empty() ? node.estimate.total : 0;
  for (const NodePtr& input : node.inputs) {
    total += cost_of_scans(*input);
  }
  return total;
}

// An attempt fails where rows are fewer than was thought. Then so are those that the safe plan
// joins and sorts, and only what it scans is sure.
double work_allowed(const Node& hopeful, const Node& safe) {
  constexpr double kMostTimesScans = 8;
  return std::max(2 * hopeful.estimate.total,
                  std::min(safe.estimate.total / 2, kMostTimesScans * cost_of_scans(safe)));
}

NodePtr attempt_before(const NodePtr& hopeful, const NodePtr& safe, Estimate estimate) {
  return make_node({Attempt{work_allowed(*hopeful, *safe)},
                    {hopeful, safe},
                    keep_needed(safe->columns, ColumnSet(hopeful->columns)),
                    estimate,
                    is_sorted_by(*hopeful, safe->order) ? safe->order : std::vector<SortKey>()});
}

}  // namespace

NodePtr Planner::with_attempt(const bound::Rel& rel, NodePtr node,
                              absl::FunctionRef<NodePtr(bool)> make) {
  constexpr double kLeastGain = 3;
  const double likely = node->estimate.total;
  const double worst = cost_without_luck(*node, estimator_);
  if (node->estimate.rows > kMostRowsHeldBack || is_hopeful_ ||
      worst <= kLeastGain * cost::kWorthASecondLook || !can_be_given_up(*node) ||
      !usage_of(rel).free().empty() || usage_of(*statement().root).is_volatile) {
    return node;
  }
  if (worst > kLeastGain * likely && !has_attempt(*node)) {
    const NodePtr safe = on_trial([&] { return make(true); });
    if (safe && kLeastGain * safe->estimate.total < worst && !have_same_steps(*safe, *node)) {
      return attempt_before(node, safe, node->estimate);
    }
  }
  if (has_met_risk_ && likely > kLeastGain * cost::kWorthASecondLook) {
    is_hopeful_ = true;
    const NodePtr hopeful = on_trial([&] { return make(false); });
    is_hopeful_ = false;
    if (hopeful && kLeastGain * hopeful->estimate.total < likely && can_be_given_up(*hopeful) &&
        !have_same_steps(*hopeful, *node)) {
      return attempt_before(hopeful, node, node->estimate);
    }
  }
  return node;
}

}  // namespace baton::sql::plan
