#include "sql/plan/join_method.h"

#include <algorithm>
#include <utility>

#include "sql/plan/cost.h"

namespace baton::sql::plan {
namespace {

using bound::JoinKind;

bool only_tests(JoinKind kind) { return kind == JoinKind::kSemi || kind == JoinKind::kAnti; }

class MethodFinder {
 public:
  MethodFinder(Planner& planner, const JoinStep& step)
      : planner_(planner), step_(step), left_(*step.left), left_columns_(left_.columns) {}

  std::vector<NodePtr> find() {
    if (step_.right.outer_references().overlaps(left_columns_)) {
      const NodePtr inner = step_.right.given(step_.conditions);
      rows_ = joined_rows(step_.kind, left_.estimate.rows, inner->estimate.rows, 0);
      return {nested_loop(inner)};
    }
    const NodePtr right = step_.right.alone();
    fraction_ = planner_.estimator().selectivity(step_.conditions);
    const double matches = right->estimate.rows * fraction_;
    rows_ = joined_rows(step_.kind, left_.estimate.rows, matches, right->estimate.rows);
    std::vector<NodePtr> methods{hash_join(right, false), hash_join(right, true)};
    if (step_.kind != JoinKind::kFull && !step_.conditions.empty() && step_.right.is_table()) {
      const NodePtr inner = step_.right.given(step_.conditions);
      const auto* scan = inner->as<TableScan>();
      const bool one_row = scan != nullptr && scan->is_lookup() &&
                           std::ranges::all_of(scan->prefix, &KeyMatch::is_single);
      if (one_row && step_.kind == JoinKind::kLeft &&
          !step_.needed.overlaps(step_.right.columns())) {
        return {step_.left};  // It neither adds rows nor takes any away.
      }
      methods.push_back(one_row ? lookup_join(*inner) : nested_loop(inner));
    } else if (step_.kind != JoinKind::kFull && !step_.conditions.empty() &&
               step_.right.has_indexed_table() &&
               cost::kWorthASecondLook + 2 * left_.estimate.rows * cost::kSeek <
                   right->estimate.total) {
      if (const NodePtr inner =
              planner_.on_trial([&] { return step_.right.given(step_.conditions); })) {
        methods.push_back(nested_loop(inner));
      }
    }
    return methods;
  }

 private:
  std::vector<ColumnId> output(const Node& right) const {
    std::vector<ColumnId> columns = keep_needed(left_.columns, step_.needed);
    if (!only_tests(step_.kind)) {
      std::ranges::copy(keep_needed(right.columns, step_.needed), std::back_inserter(columns));
    }
    return columns;
  }

  Node per_left_row(Step step, const Node& inner, double row_cost) const {
    Node node = passing(std::move(step), step_.left, row_cost);
    node.columns = output(inner);
    node.estimate.rows = rows_;
    node.estimate.total += rows_ * cost::kJoinedRow;
    return node;
  }

  NodePtr nested_loop(const NodePtr& inner) const {
    const ColumnSet read = step_.right.outer_references() | columns_of(step_.conditions);
    const double inner_cost =
        cost_of(*inner, Request{.goal = only_tests(step_.kind) ? 1 : kAllRows});
    Node node = per_left_row(NestedLoop{step_.kind, (read & left_columns_).list()}, *inner,
                             cost::kRestart + inner_cost);
    // Few left rows may be far too few, which a hash table would forgive.
    const bool is_certain = left_.as<TableScan>() != nullptr && left_.as<TableScan>()->is_lookup();
    if (!is_certain && left_.estimate.rows < 3 && inner_cost > cost::kWorthASecondLook) {
      node.estimate.total += inner_cost;
    }
    node.inputs.push_back(inner);
    return make_node(std::move(node));
  }

  [[gnu::noinline]] NodePtr lookup_join(const Node& inner) const {
    const TableScan& scan = *inner.as<TableScan>();
    const double lookups = scan.index->is_primary() ? 1 : 2;
    return make_node(
        per_left_row(LookupJoin{step_.kind, scan}, inner, lookups * cost::kBatchedLookup));
  }

  // Keys that are not columns yet are computed below the join.
  ColumnId key_column(const ExprPtr& key, const Node& side,
                      std::vector<NamedExpr>& computed) const {
    const auto* column = key->as<bound::ColumnRef>();
    if (column != nullptr && std::ranges::count(side.columns, column->id) != 0 &&
        same_ordering(key->type, planner_.statement().type_of(column->id))) {
      return column->id;
    }
    return planner_.column_for(key, computed);
  }

  // A scan of chunks drops the rows that have no partner (exec/offered_keys.h).
  double cost_of_probing(const HashJoin& join, const Node& probe, const Node& build) const {
    const auto* scan = probe.as<TableScan>();
    const double rows = probe.estimate.rows;
    if (scan == nullptr || scan->chunk_share == 0 || join.probe_rows == Lone::kUnmatched ||
        std::ranges::none_of(join.probe_keys, [&](ColumnId key) {
          return same_ordering(planner_.statement().type_of(key), types::TypeId::kInt8);
        })) {
      return rows * cost::kHashProbe;
    }
    const double partners = build.estimate.rows * fraction_;
    const double dropped = rows * scan->chunk_share * std::max(0.0, 1 - partners);
    // It tries the keys before it decodes anything, also for its own dearer tests.
    const double entries =
        scan->has_key_range() ? rows : planner_.estimator().table_rows(*scan->table->table);
    const double avoidable = scan->has_key_range() || scan->chunk_share < 1
                                 ? rows * cost::kChunkValue * probe.columns.size()
                                 : std::max(0.0, probe.estimate.total - cost::kWorthASecondLook -
                                                     0.7 * entries * cost::kChunkValue);
    return rows * cost::kChunkValue + (rows - dropped) * cost::kHashProbe -
           dropped / rows * std::min(avoidable, 0.8 * probe.estimate.total);
  }

  // A table that is joined with itself pairs each row of a common value with every other, and tests
  // all those pairs. An index that has the other conditions' columns too would pass over them.
  double cost_of_common_value(const Comparison& key, const Node& right, std::size_t tests) const {
    return left_.estimate.rows * right.estimate.rows * cost::kExpression * tests *
           planner_.estimator().fraction_sharing_commonest(*key.left, *key.right);
  }

  NodePtr hash_join(const NodePtr& right, bool build_left) const {
    HashJoin join{.pairs = !only_tests(step_.kind),
                  .probe_rows = step_.kind == JoinKind::kInner  ? Lone::kNone
                                : step_.kind == JoinKind::kSemi ? Lone::kMatched
                                                                : Lone::kUnmatched,
                  .build_rows = step_.kind == JoinKind::kFull ? Lone::kUnmatched : Lone::kNone,
                  .keeps_table = !build_left && step_.right.is_invariant()};
    std::vector<NamedExpr> left_keys;
    std::vector<NamedExpr> right_keys;
    std::vector<Comparison> keys;
    Conditions rest;
    for (const ExprPtr& condition : step_.conditions) {
      const auto equality = as_equality(*condition, left_columns_, step_.right.columns());
      if (equality && free_columns(*equality->left).overlaps(left_columns_) &&
          step_.right.columns().contains(free_columns(*equality->right))) {
        keys.push_back(*equality);
        join.probe_keys.push_back(key_column(equality->left, left_, left_keys));
        join.build_keys.push_back(key_column(equality->right, *right, right_keys));
        join.keeps_table &= !usage_of(*equality->right).has_subquery;
      } else {
        rest.push_back(condition);
      }
    }
    const bool has_keys = !join.probe_keys.empty();
    const double wasted = join.pairs && keys.size() == 1 && !rest.empty()
                              ? cost_of_common_value(keys.front(), *right, rest.size())
                              : 0;
    join.condition = all_of(std::move(rest));
    NodePtr probe = planner_.project(step_.left, left_columns_, left_keys);
    NodePtr build = planner_.project(right, step_.right.columns(), right_keys);
    if (build_left) {
      std::swap(probe, build);
      std::swap(join.probe_keys, join.build_keys);
      std::swap(join.probe_rows, join.build_rows);
    }
    const double pairs = has_keys ? rows_ : probe->estimate.rows * build->estimate.rows;
    const double built = (build->estimate.total + build->estimate.rows * cost::kHashInsert) /
                         (join.keeps_table ? planner_.expected_runs() : 1);
    const double total = built + probe->estimate.total + cost_of_probing(join, *probe, *build) +
                         pairs * cost::kJoinedRow + wasted;
    const bool streams = join.pairs || !build_left;
    const Estimate estimate{rows_, streams ? built + probe->estimate.startup : total, total};
    return make_node({std::move(join), {probe, build}, output(*right), estimate});
  }

  Planner& planner_;
  const JoinStep& step_;
  const Node& left_;
  const ColumnSet left_columns_;
  double rows_ = 0;
  double fraction_ = 1;  // Of all pairs of rows, those that meet the conditions.
};

}  // namespace

double joined_rows(JoinKind kind, double left_rows, double matches, double right_rows) {
  switch (kind) {
    case JoinKind::kInner:
      return left_rows * matches;
    case JoinKind::kSemi:
      return left_rows * std::min(1.0, matches);
    case JoinKind::kAnti:
      return left_rows * std::max(0.1, 1 - matches);
    case JoinKind::kFull:
      return std::max(right_rows, left_rows * std::max(1.0, matches));
    default:
      return left_rows * std::max(1.0, matches);
  }
}

JoinInput::JoinInput(Planner& planner, RelPtr rel, Request request)
    : planner_(planner), rel_(std::move(rel)), request_(std::move(request)) {
  usage_.add(*rel_);
  for (const ExprPtr& filter : request_.filters) {
    usage_.add(*filter);
  }
  outer_references_ = usage_.free();
}

bool JoinInput::is_invariant() const {
  return outer_references_.empty() && !planner_.is_unrepeatable(usage_);
}

const NodePtr& JoinInput::alone() { return given({}); }

NodePtr JoinInput::in_order(const std::vector<SortKey>& order, double goal,
                            const Conditions& implied) {
  Conditions filters = request_.filters;
  std::ranges::copy(implied, std::back_inserter(filters));
  const NodePtr plan =
      planner_.try_another_plan(rel_, {request_.needed, std::move(filters), order, goal});
  return plan ? plan : alone();
}

const NodePtr& JoinInput::given(const Conditions& conditions) {
  NodePtr& plan = plans_[conditions];
  if (!plan) {
    Request request = request_;
    Conditions here = conditions;
    std::ranges::copy(take_if(here, [](const bound::Usage& usage) { return !usage.is_volatile; }),
                      std::back_inserter(request.filters));
    plan =
        planner_.filter(planner_.plan(rel_, std::move(request)), std::move(here), request_.needed);
  }
  return plan;
}

bool JoinInput::is_table() const {
  return !usage_.is_volatile && planner_.reads_indexed_tables(*rel_, Planner::Through::kGroups);
}

bool JoinInput::has_indexed_table() const {
  return !usage_.is_volatile && planner_.reads_indexed_tables(*rel_, Planner::Through::kJoins);
}

std::vector<NodePtr> join_methods(Planner& planner, const JoinStep& step) {
  return MethodFinder(planner, step).find();
}

}  // namespace baton::sql::plan
