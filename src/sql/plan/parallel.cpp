// One pass from the top down says what each step needs of its input's order. On the way back up,
// each step is offered in two forms: whole, and if it can be, as a fragment that is run in pieces.
#include "sql/plan/parallel.h"

#include <algorithm>
#include <utility>

#include "sql/plan/cost.h"
#include "sql/plan/parallel_rules.h"

namespace baton::sql::plan {
namespace {

using Stage = Aggregate::Stage;
using Keys = std::vector<ColumnId>;

// Costs, in rough nanoseconds.
constexpr double kLeastWork = 3e6;
constexpr double kPieceWork = 4e5;
constexpr double kExchangedValue = 12;

constexpr double kPiecesForEachCore = 12;
constexpr std::size_t kForcedPieces = 5;
constexpr double kLeastRangeEntries = 100'000;
constexpr double kMostBroadcastRows = 200'000;
constexpr double kFewGroups = 100;
constexpr double kFewBroadcastRows = 2000;
constexpr double kRowsForEachState = 16;
constexpr double kEntriesInLeaf = 500;  // A key range is cut between leaves.

struct Need {
  static Need in_order(bool reads_all = true) { return {true, {}, reads_all}; }
  static Need grouped_by(const Keys& keys) { return {true, ColumnSet(keys)}; }
  Need and_grouped_by(const Keys& keys) const {
    return {true, is_ordered ? order_within & ColumnSet(keys) : ColumnSet(keys), reads_all};
  }
  Need without_limit() const { return {is_ordered, order_within, reads_all}; }

  bool is_ordered = false;
  ColumnSet order_within;  // Order matters only among rows that agree on these.
  bool reads_all = true;
  const Limit* limit = nullptr;  // Nothing but projections lies between it and this step.
};

struct Fragment {
  explicit operator bool() const { return node != nullptr; }
  bool keeps_together(const Keys& keys) const {
    return !split_by.empty() && ColumnSet(keys).contains(ColumnSet(split_by));
  }

  NodePtr node;
  Keys split_by;                  // Rows that agree on these are in one piece.
  double most_pieces = kAllRows;  // That will have rows.
};

struct Forms {
  const NodePtr& best() const { return fragment ? fragment.node : whole; }

  NodePtr whole;
  Fragment fragment;
};

NodePtr over(const Node& node, std::vector<NodePtr> inputs) {
  return make_node({node.step, std::move(inputs), node.columns, node.estimate, node.order});
}

NodePtr over(const Node& node, Step step, std::vector<NodePtr> inputs) {
  return make_node({std::move(step), std::move(inputs), node.columns, node.estimate, node.order});
}

bool has_sort(const bound::Rel& rel) {
  bool found = rel.as<bound::Sort>() != nullptr;
  for_each_input(rel, [&](const RelPtr& input) { found = found || has_sort(*input); });
  return found;
}

double moving_cost(const Node& node) {
  return node.estimate.rows * kExchangedValue * (3.0 + node.columns.size());
}

class Splitter {
 public:
  Splitter(const Plan& plan, const SplitOptions& options) : plan_(plan), options_(options) {}

  Forms visit(const NodePtr& node, const Need& need) {
    stack_.check();
    Forms forms = std::visit([&](const auto& step) { return split(step, node, need); }, node->step);
    if (forms.fragment && is_worth_gathering(*node, need)) {
      forms.whole = gather(forms.fragment.node);
    }
    return forms;
  }

 private:
  bool is_large(const Node& node) const {
    return options_.forced || work_of(node, plan_) >= kLeastWork;
  }

  bool is_worth_gathering(const Node& node, const Need& need) const {
    return (need.reads_all || 2 * node.estimate.startup > node.estimate.total) && is_large(node) &&
           (options_.forced || work_of(node, plan_) > moving_cost(node));
  }

  std::size_t pieces_for(const Node& node) const {
    return options_.forced
               ? kForcedPieces
               : static_cast<std::size_t>(std::clamp(work_of(node, plan_) / kPieceWork, 1.0,
                                                     kPiecesForEachCore * options_.cores));
  }

  // Each piece may give every group, so with many groups there are fewer.
  std::size_t pieces_for_groups(const Node& node) const {
    const double affordable = node.input().estimate.rows / kRowsForEachState / node.estimate.rows;
    return static_cast<std::size_t>(std::min<double>(
        pieces_for(node), std::max({affordable, 2.0 * options_.cores, 1.0 * kForcedPieces})));
  }

  PieceSource new_source() { return PieceSource{++sources_}; }

  NodePtr exchange(Exchange step, const NodePtr& input) const {
    const auto* aggregate = input->as<Aggregate>();
    step.pieces = aggregate != nullptr && aggregate->stage == Stage::kPartial
                      ? pieces_for_groups(*input)
                      : pieces_for(*input);
    return make_node(passing(std::move(step), input));
  }
  NodePtr gather(const NodePtr& input) const { return exchange({Exchange::Kind::kGather}, input); }
  Fragment partition(const NodePtr& input, const Keys& keys) {
    return {exchange({Exchange::Kind::kPartition, keys, new_source()}, input), keys};
  }
  Fragment together(const Forms& input, const Keys& keys) {
    return input.fragment.keeps_together(keys) ? input.fragment : partition(input.best(), keys);
  }

  // For a step that can take any split of its first input.
  Forms follow(const Node& node, const Forms& input, bool may_split = true) const {
    std::vector<NodePtr> inputs = node.inputs;
    inputs[0] = input.whole;
    Forms forms{over(node, inputs)};
    if (may_split && input.fragment && is_portable(node, plan_)) {
      inputs[0] = input.fragment.node;
      forms.fragment = {over(node, std::move(inputs)), input.fragment.split_by,
                        input.fragment.most_pieces};
    }
    return forms;
  }

  // For a loop. A few rows, from a small table or from none, can each bring much work.
  Forms share_out(const NodePtr& node, const Need& need, bool may_split) {
    Forms input = visit(node->inputs[0], need.without_limit());
    const double rows = node->input().estimate.rows;
    const double pieces = input.fragment ? input.fragment.most_pieces : 1;
    const double work = work_of(*node, plan_) - work_of(node->input(), plan_);
    const bool helps = options_.forced
                           ? !input.fragment
                           : pieces < std::min(kPiecesForEachCore * options_.cores, rows / 2) &&
                                 work > kLeastWork && work > 4 * moving_cost(node->input());
    // All the input is read before any of it is joined, which side effects would show.
    if (helps && need.reads_all && need.order_within.empty() && !plan_.has_calls_in_order &&
        !usage_of(*plan_.statement.root).is_volatile) {
      const NodePtr stored = exchange({Exchange::Kind::kStore, {}, new_source()}, input.best());
      input.fragment = {
          make_node(passing(Exchange{Exchange::Kind::kDeal, {}, new_source()}, stored)), {}, rows};
    }
    return follow(*node, input, may_split);
  }

  template <typename Other>
  Forms split(const Other& /*step*/, const NodePtr& node, const Need& need) {
    if constexpr (std::is_same_v<Other, Filter> || std::is_same_v<Other, LookupJoin>) {
      return share_out(node, need, true);
    } else if constexpr (std::is_same_v<Other, ExpandSets>) {
      return follow(*node, visit(node->inputs[0], need.without_limit()));
    } else if constexpr (std::is_same_v<Other, Gate> || std::is_same_v<Other, Materialize>) {
      return follow(*node, visit(node->inputs[0], need), false);
    } else {
      return {node};
    }
  }

  Forms split(const Project& /*step*/, const NodePtr& node, const Need& need) {
    return follow(*node, visit(node->inputs[0], need));
  }

  Forms split(const NestedLoop& /*step*/, const NodePtr& node, const Need& need) {
    return share_out(node, need, is_portable_tree(node->input(1), plan_));
  }

  Forms split(const Limit& limit, const NodePtr& node, const Need& /*need*/) {
    Need below = Need::in_order(!limit.count);
    if (limit.count && limit.ties.empty() && is_portable(*node, plan_) && !has_subquery(*node)) {
      below.limit = &limit;
    }
    return follow(*node, visit(node->inputs[0], below), false);
  }

  Forms split(const Modify& modify, const NodePtr& node, const Need& /*need*/) {
    return modify.change->kind == bound::ModifyKind::kInsert
               ? follow(*node, visit(node->inputs[0], Need::in_order()), false)
               : Forms{node};
  }

  Forms split(const With& with, const NodePtr& node, const Need& need) {
    std::vector<NodePtr> inputs{visit(node->inputs[0], need).whole};
    for (std::size_t i = 1; i <= with.ctes.size(); ++i) {
      inputs.push_back(visit(node->inputs[i], Need::in_order()).whole);
    }
    return {over(*node, std::move(inputs))};
  }

  // A plan knows nothing of its parameters, so it may expect a wide range and get a narrow one.
  bool is_smaller_than_planned(const TableScan& scan, const Node& node) const {
    return !options_.forced && scan.has_key_range() && !has_subquery(node) &&
           options_.count_entries(scan) < std::min(kLeastRangeEntries, node.estimate.rows / 2);
  }

  Forms split(TableScan scan, const NodePtr& node, const Need& /*need*/) {
    const bool has_plain_range = !scan.is_lookup() &&
                                 std::ranges::all_of(scan.prefix, &KeyMatch::is_single) &&
                                 is_portable(*node, plan_);
    if (!has_plain_range || is_smaller_than_planned(scan, *node)) {
      return {node};
    }
    scan.source = new_source();
    const double leaves = node->estimate.total / cost::kScanRow / kEntriesInLeaf;
    const bool visits_table =
        scan.index != nullptr && !scan.index->is_primary() && !scan.index_only;
    return {node,
            {over(*node, std::move(scan), {}),
             {},
             visits_table ? node->estimate.rows / kEntriesInLeaf : leaves}};
  }

  Forms split(const Append& append, const NodePtr& node, const Need& need) {
    if (const NodePtr rest = with_partitions_pruned(*node, options_)) {
      return rest->inputs.empty() ? Forms{node} : visit(rest, need);
    }
    std::vector<NodePtr> wholes;
    std::vector<NodePtr> fragments;
    for (const NodePtr& input : node->inputs) {
      Forms forms = visit(input, {need.is_ordered, {}, need.reads_all});
      wholes.push_back(std::move(forms.whole));
      fragments.push_back(std::move(forms.fragment.node));
    }
    const bool all_split = std::ranges::count(fragments, nullptr) == 0;
    return {over(*node, std::move(wholes)),
            {all_split ? over(*node, Append{append.pruning ? std::make_shared<Pruning>() : nullptr},
                              std::move(fragments))
                       : nullptr}};
  }

  Forms split(const MergeAppend& /*step*/, const NodePtr& node, const Need& need) {
    std::vector<NodePtr> inputs;
    inputs.reserve(node->inputs.size());
    for (const NodePtr& input : node->inputs) {
      inputs.push_back(visit(input, Need::in_order(need.reads_all)).whole);
    }
    return {over(*node, std::move(inputs))};
  }

  Forms split(const Either& either, const NodePtr& node, const Need& need) {
    const Node& range = Either::range_of(*node);
    if (has_subquery(range)) {
      return {over(*node, {node->inputs[0], visit(node->inputs[1], need).whole})};
    }
    const bool is_narrow = options_.count_entries(*range.as<TableScan>()) <= either.most_entries;
    return visit(node->inputs[is_narrow ? 0 : 1], need);
  }

  Forms split(const Spread& /*step*/, const NodePtr& node, const Need& /*need*/) {
    return {over(*node, {visit(node->inputs[0], {}).whole})};
  }

  Forms split(const Attempt& /*step*/, const NodePtr& node, const Need& need) {
    return {over(*node, {node->inputs[0], visit(node->inputs[1], need).whole})};
  }

  Forms split(HashJoin join, const NodePtr& node, const Need& need) {
    const Forms probe = visit(node->inputs[0], {.reads_all = need.reads_all});
    const Forms build = visit(node->inputs[1], {});
    Forms forms{over(*node, {probe.whole, build.whole})};
    if (!probe.fragment || !is_portable(*node, plan_)) {
      return forms;
    }
    // Each core builds the whole table from a broadcast, which spares moving the probe rows.
    const double built = node->input(1).estimate.rows;
    const double probed = node->input(0).estimate.rows;
    const bool is_small = options_.forced ? built < probed
                                          : built < kMostBroadcastRows &&
                                                (built * options_.cores < probed ||
                                                 built < kFewBroadcastRows || !is_large(*node));
    if (join.build_rows == Lone::kNone && (is_small || join.probe_keys.empty())) {
      join.keeps_table = true;
      const NodePtr all = exchange({Exchange::Kind::kBroadcast}, build.best());
      forms.fragment = {over(*node, std::move(join), {probe.fragment.node, all}),
                        probe.fragment.split_by, probe.fragment.most_pieces};
    } else if (!join.probe_keys.empty() && need.reads_all) {
      join.keeps_table = false;
      const PieceSource source = new_source();
      forms.fragment = {
          over(*node, join,
               {exchange({Exchange::Kind::kPartition, join.probe_keys, source}, probe.best()),
                exchange({Exchange::Kind::kPartition, join.build_keys, source}, build.best())}),
          join.build_rows == Lone::kNone ? join.probe_keys : Keys()};
    }
    return forms;
  }

  Forms split(const Sort& sort, const NodePtr& node, const Need& need) {
    const Forms input = visit(node->inputs[0], {});
    Forms forms = follow(*node, input, false);
    const Keys keys = keep_needed(node->input().columns, need.order_within);
    if (!keys.empty() && is_large(*node)) {
      const Fragment parts = together(input, keys);
      forms.fragment = {over(*node, {parts.node}), parts.split_by};
    } else if (!input.fragment || !is_large(*node)) {
      return forms;
    } else if (need.limit != nullptr && shrinks_each_piece(sort.goal, node->input())) {
      Limit first = *need.limit;
      first.gives_skipped = true;
      const NodePtr sorted = make_node(passing(sort, input.fragment.node));
      forms.whole = over(*node, {gather(make_node(passing(std::move(first), sorted)))});
    } else if (is_worth_sorting_apart(*node)) {
      forms.fragment = {over(*node, {in_ranges(input.fragment.node, sort.keys)})};
      forms.whole = gather(forms.fragment.node);
    }
    return forms;
  }

  bool is_worth_sorting_apart(const Node& rows) const {
    return options_.forced || rows.estimate.rows * cost::kSortRow >= kLeastWork;
  }

  NodePtr in_ranges(const NodePtr& input, const std::vector<SortKey>& order) {
    const NodePtr stored = exchange({Exchange::Kind::kStore, {}, new_source()}, input);
    return exchange({Exchange::Kind::kRange, {}, new_source(), order}, stored);
  }

  Forms split(const Window& window, const NodePtr& node, const Need& need) {
    const Forms input = visit(node->inputs[0], need.and_grouped_by(window.partition));
    return follow(*node, input, input.fragment.keeps_together(window.partition));
  }

  Forms split(const Distinct& distinct, const NodePtr& node, const Need& need) {
    const Need below = distinct.sorted ? need : Need{.reads_all = need.reads_all};
    if (distinct.sorted && !node->input().as<Sort>()) {  // An index gives the order.
      return follow(*node, visit(node->inputs[0], Need::in_order(need.reads_all)), false);
    }
    const Forms input = visit(node->inputs[0], below.and_grouped_by(distinct.keys));
    Forms forms = follow(*node, input, input.fragment.keeps_together(distinct.keys));
    if (input.fragment && !forms.fragment && !distinct.sorted && !distinct.keys.empty() &&
        need.reads_all) {
      const NodePtr& rows = input.fragment.node;
      const Fragment parts = partition(
          shrinks_each_piece(node->estimate.rows, node->input()) ? over(*node, {rows}) : rows,
          distinct.keys);
      forms.fragment = {over(*node, {parts.node}), parts.split_by};
    }
    return forms;
  }

  Forms split(const SetCompare& /*step*/, const NodePtr& node, const Need& /*need*/) {
    const Forms input = visit(node->inputs[0], {});
    Forms forms = follow(*node, input, false);
    if (input.fragment && !node->columns.empty()) {
      forms.fragment = {over(*node, {together(input, node->columns).node}), node->columns};
    }
    return forms;
  }

  // Whether a step that gives up to that many rows for each piece leaves far fewer than it reads.
  bool shrinks_each_piece(double rows, const Node& input) const {
    return options_.forced ||
           2 * rows * static_cast<double>(pieces_for(input)) < input.estimate.rows;
  }

  Forms split(const Aggregate& aggregate, const NodePtr& node, const Need& need) {
    if (aggregate.sorted) {
      return follow(*node, visit(node->inputs[0], Need::in_order(need.reads_all)), false);
    }
    const std::optional<Keys> distinct = merge_condition(aggregate);
    const Forms input =
        visit(node->inputs[0], distinct ? Need() : Need::grouped_by(aggregate.keys));
    Forms forms = follow(*node, input, aggregate.stage == Stage::kPartial);
    forms.fragment.split_by.clear();
    if (!input.fragment || aggregate.stage == Stage::kPartial || !is_portable(*node, plan_) ||
        !is_large(*node)) {
      return forms;
    }
    const bool can_partition = !aggregate.keys.empty() && aggregate.certain_groups.empty();
    if (aggregate.stage == Stage::kFinal) {
      return finalize(aggregate, *node, input.fragment.node);
    }
    if (can_partition && (!distinct || input.fragment.keeps_together(aggregate.keys) ||
                          (!options_.forced && 2 * node->estimate.rows * pieces_for_groups(*node) >=
                                                   node->input().estimate.rows))) {
      forms.fragment = {over(*node, {together(input, aggregate.keys).node})};
    } else if (distinct) {
      Keys keys = aggregate.keys;
      keys.insert(keys.end(), distinct->begin(), distinct->end());
      const Fragment rows = distinct->empty() ? input.fragment : together(input, keys);
      const Aggregate partial{aggregate.keys, aggregate.calls, {}, Stage::kPartial};
      Aggregate last = aggregate;
      last.stage = Stage::kFinal;
      last.keys.assign(node->columns.begin(), node->columns.begin() + aggregate.keys.size());
      return finalize(last, *node, over(*node, partial, {rows.node}));
    } else if (const auto order = shared_order(aggregate);
               order && is_worth_sorting_apart(node->input())) {
      const NodePtr sorted =
          make_node(passing(Sort{*order}, in_ranges(input.fragment.node, *order)));
      Aggregate fed = aggregate;
      for (AggregateCall& call : fed.calls) {
        call.arrives_sorted = !call.distinct && call.order == *order;
      }
      forms.whole = over(*node, std::move(fed), {gather(sorted)});
    }
    return forms;
  }

  Forms finalize(const Aggregate& last, const Node& node, const NodePtr& states) {
    Forms forms{over(node, last, {gather(states)})};
    if (!last.keys.empty() && last.certain_groups.empty() && node.estimate.rows > kFewGroups) {
      forms.fragment = {over(node, last, {partition(states, last.keys).node}), last.keys};
    }
    return forms;
  }

  const Plan& plan_;
  const SplitOptions& options_;
  StackLimit stack_;
  std::uint32_t sources_ = 0;
};

bool runs_once(const SubqueryPlan& subquery) {
  return subquery.outer_references.empty() && subquery.repeatable;
}

}  // namespace

bool is_worth_splitting(const Plan& plan) {
  return work_of(*plan.root, plan) >= kLeastWork ||
         std::ranges::any_of(plan.subqueries, [&](const auto& entry) {
           return runs_once(entry.second) && work_of(*entry.second.root, plan) >= kLeastWork;
         });
}

NodePtr with_partitions_pruned(const Node& append, const SplitOptions& options) {
  const auto& pruning = append.as<Append>()->pruning;
  if (!pruning || !pruning->keys.has_key_range() || has_subquery(append)) {
    return nullptr;
  }
  Node rest{Append{std::make_shared<Pruning>()}, {}, append.columns, {0, 0, 0}, append.order};
  for (const std::size_t input : options.select_inputs(*pruning)) {
    rest.inputs.push_back(append.inputs[input]);
    rest.estimate.rows += append.input(input).estimate.rows;
    rest.estimate.total += append.input(input).estimate.total;
  }
  return make_node(std::move(rest));
}

ParallelPlan split_plan(const Plan& plan, const NodePtr& root, const SplitOptions& options) {
  Splitter splitter(plan, options);
  const Need need{.is_ordered = has_sort(*plan.statement.root)};
  ParallelPlan parallel{splitter.visit(root, need).whole};
  for (const auto& [query, subquery] : plan.subqueries) {
    if (runs_once(subquery)) {
      const bool reads_all = subquery.root->as<Materialize>() != nullptr;
      parallel.subqueries[&subquery] =
          splitter.visit(subquery.root, Need::in_order(reads_all)).whole;
    }
  }
  return parallel;
}

}  // namespace baton::sql::plan
