#include "sql/plan/spreading.h"

#include <algorithm>
#include <utility>

#include "sql/plan/cost.h"
#include "sql/plan/parallel_rules.h"
#include "sql/plan/shipping.h"

namespace baton::sql::plan {
namespace {

// Sending a share takes a few round trips.
constexpr double kLeastShareWork = 1e7;
constexpr double kMostSpreadGroups = 20'000;
constexpr double kLeastRowsForEachState = 50;
constexpr std::size_t kForcedShares = 4;

// Finds the scans such that each of a step's rows stems from exactly one row of one of them.
class ScanMarker {
 public:
  explicit ScanMarker(const SplitOptions& options) : options_(options) {}

  // Null if there are none.
  NodePtr mark(const Node& original) {
    stack_.check();
    const NodePtr pruned =
        original.as<Append>() != nullptr ? with_partitions_pruned(original, options_) : nullptr;
    Node node = pruned ? *pruned : original;
    if (auto* scan = std::get_if<TableScan>(&node.step)) {
      if (scan->is_lookup() || !std::ranges::all_of(scan->prefix, &KeyMatch::is_single) ||
          has_subquery(node)) {
        return nullptr;
      }
      const double entries = options_.count_entries(*scan);
      entries_ += entries;
      rows_planned_ += node.estimate.rows;
      most_rows_ += std::min(entries, node.estimate.rows);
      scan->spread_number = scans_++;
      return make_node(std::move(node));
    }
    const std::size_t followed = node.as<Append>() != nullptr ? node.inputs.size()
                                 : follows_first_input(node)  ? 1
                                                              : 0;
    for (std::size_t index = 0; index < node.inputs.size(); ++index) {
      NodePtr& input = node.inputs[index];
      if (index < followed) {
        input = mark(*input);
      } else if (node.as<HashJoin>() != nullptr) {
        repeated_work_ += input->estimate.total + input->estimate.rows * cost::kHashInsert;
      }
    }
    return followed > 0 && std::ranges::count(node.inputs, nullptr) == 0
               ? make_node(std::move(node))
               : nullptr;
  }

  double entries() const { return entries_; }
  // A plan knows nothing of its parameters, so it may expect a wide range and get a narrow one.
  double part_of_planned() const { return most_rows_ / std::max(rows_planned_, 1.0); }
  // What every share has to do again.
  double repeated_work() const { return repeated_work_; }

 private:
  static bool follows_first_input(const Node& node) {
    const auto* join = node.as<HashJoin>();
    return join != nullptr ? join->build_rows == Lone::kNone
                           : node.as<Filter>() != nullptr || node.as<Project>() != nullptr ||
                                 node.as<Gate>() != nullptr || node.as<LookupJoin>() != nullptr ||
                                 node.as<NestedLoop>() != nullptr;
  }

  const SplitOptions& options_;
  StackLimit stack_;
  std::uint32_t scans_ = 0;
  double entries_ = 0;
  double rows_planned_ = 0;
  double most_rows_ = 0;
  double repeated_work_ = 0;
};

// Null if it cannot be, or would not pay.
NodePtr spread_aggregate(const Node& node, const Plan& plan, const SplitOptions& options) {
  Aggregate first = *node.as<Aggregate>();
  if (first.stage != Aggregate::Stage::kWhole || first.sorted ||
      merge_condition(first) != std::vector<ColumnId>() ||
      (!options.forced && node.estimate.rows > kMostSpreadGroups)) {
    return nullptr;
  }
  ScanMarker marker(options);
  NodePtr rows = marker.mark(node.input());
  const double work = node.estimate.total * marker.part_of_planned();
  // Together the shares may cost half as much again as the whole.
  const auto shares =
      options.forced
          ? kForcedShares
          : static_cast<std::size_t>(std::min(
                work / std::max(kLeastShareWork, 2 * marker.repeated_work()),
                marker.entries() / kLeastRowsForEachState / std::max(node.estimate.rows, 100.0)));
  if (!rows || shares < 3 || (!options.forced && work < kLeastSpreadWork)) {
    return nullptr;
  }
  Aggregate last = first;
  last.stage = Aggregate::Stage::kFinal;
  last.keys.assign(node.columns.begin(), node.columns.begin() + first.keys.size());
  first.certain_groups.clear();
  first.gives_states = true;
  const NodePtr states =
      make_node({std::move(first), {std::move(rows)}, node.columns, node.estimate});
  if (!ship(*states, plan, [](const ExprPtr& /*call*/) { return types::Value::null(); })) {
    return nullptr;
  }
  return make_node(passing(std::move(last), make_node(passing(Spread{states, shares}, states))));
}

// Whether it runs just once, and outside anything that is written or locked.
bool may_spread_below(const Node& node, std::size_t input) {
  const auto* with = node.as<With>();
  return node.as<Recursive>() == nullptr && node.as<Lock>() == nullptr &&
         node.as<Modify>() == nullptr && (node.as<NestedLoop>() == nullptr || input == 0) &&
         (node.as<Attempt>() == nullptr || input == 1) &&
         (with == nullptr || input == 0 || !with->ctes[input - 1].varies);
}

NodePtr spread_within(const NodePtr& node, const Plan& plan, const SplitOptions& options,
                      const StackLimit& stack) {
  stack.check();
  if (node->as<Aggregate>() != nullptr &&
      (options.forced || node->estimate.total >= kLeastSpreadWork)) {
    if (NodePtr spread = spread_aggregate(*node, plan, options)) {
      return spread;
    }
  }
  std::vector<NodePtr> inputs = node->inputs;
  for (std::size_t input = 0; input < inputs.size(); ++input) {
    if (may_spread_below(*node, input)) {
      inputs[input] = spread_within(inputs[input], plan, options, stack);
    }
  }
  return inputs == node->inputs ? node
                                : make_node({node->step, std::move(inputs), node->columns,
                                             node->estimate, node->order});
}

}  // namespace

NodePtr spread_plan(const Plan& plan, const SplitOptions& options) {
  return plan.has_calls_in_order ? plan.root
                                 : spread_within(plan.root, plan, options, StackLimit());
}

}  // namespace baton::sql::plan
