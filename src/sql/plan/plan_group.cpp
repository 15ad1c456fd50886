// Plans aggregates, windows and DISTINCT. Their operators work on columns only, so whatever they
// need computed is computed below them.
#include <algorithm>
#include <utility>

#include "catalog/partitions.h"
#include "runtime/heap.h"
#include "runtime/task.h"
#include "sql/bind/equality.h"
#include "sql/plan/cost.h"
#include "sql/plan/movable_conditions.h"

namespace baton::sql::plan {
namespace {

using types::TypeId;
using types::Value;

// Collects the expressions that an operator wants as columns, and puts Computes under it.
class Operands {
 public:
  Operands(Planner& planner, const RelPtr& input)
      : planner_(planner), input_(input), available_(usage_of(*input).defined) {}

  ColumnId add(const ExprPtr& expr) { return add(expr, values_); }
  ColumnId add_filter(const ExprPtr& expr) { return add(expr, filters_); }

  // An argument is evaluated only for the rows that pass its call's FILTER.
  ColumnId add(const ExprPtr& expr, std::optional<ColumnId> filter) {
    if (!filter || expr->as<bound::ColumnRef>() != nullptr ||
        expr->as<bound::Constant>() != nullptr || expr->as<bound::Parameter>() != nullptr) {
      return add(expr);
    }
    return add(
        make_expr(bound::Case{}, expr->type,
                  {planner_.statement().reference(*filter), expr, constant({}, expr->type)}));
  }

  const ColumnSet& columns() const { return columns_; }
  RelPtr input() const {
    return make_rel(bound::Compute{make_rel(bound::Compute{input_, filters_}), values_});
  }

 private:
  ColumnId add(const ExprPtr& expr, std::vector<NamedExpr>& computed) {
    const auto* column = expr->as<bound::ColumnRef>();
    const bool usable = column != nullptr && available_.contains(column->id) &&
                        planner_.statement().type_of(column->id).id == expr->type.id;
    const ColumnId id = usable ? column->id : planner_.column_for(expr, computed);
    columns_.add(id);
    return id;
  }

  Planner& planner_;
  RelPtr input_;
  ColumnSet available_;
  ColumnSet columns_;
  std::vector<NamedExpr> filters_;
  std::vector<NamedExpr> values_;
};

AggregateCall lower_call(const bound::AggregateCall& call, Operands& operands) {
  AggregateCall lowered{.id = call.id, .function = call.function, .distinct = call.distinct};
  if (call.filter) {
    lowered.filter = operands.add_filter(call.filter);
  }
  for (const ExprPtr& arg : call.args) {
    lowered.args.push_back(operands.add(arg, lowered.filter));
  }
  for (const bound::OrderedExpr& key : call.order) {
    const auto same = std::ranges::find(call.args, key.expr);
    const ColumnId column = same != call.args.end() ? lowered.args[same - call.args.begin()]
                                                    : operands.add(key.expr, lowered.filter);
    lowered.order.push_back({column, key.descending, key.nulls_first});
  }
  if (call.distinct) {
    for (const ColumnId arg : lowered.args) {
      if (!columns_of(lowered.order).contains(arg)) {
        lowered.order.push_back({arg});
      }
    }
  }
  return lowered;
}

bool is_extreme(const AggregateCall& call) {
  return (call.function->name == "min" || call.function->name == "max") && !call.filter;
}

// If every call is a min or max that an index can find, the rows that hold those extremes.
NodePtr extreme_rows(Planner& planner, const RelPtr& input, const Aggregate& aggregate,
                     const ColumnSet& needed) {
  Node append{Append{}, {}, needed.list(), {0, 0, 0}};
  for (const AggregateCall& call : aggregate.calls) {
    if (!is_extreme(call)) {
      return nullptr;
    }
    const std::vector<SortKey> order{{call.args[0], call.function->name == "max"}};
    const NodePtr rows = planner.plan(
        input, {needed, {is_not_null(planner.statement().reference(call.args[0]))}, order, 1});
    if (!is_sorted_by(*rows, order)) {
      return nullptr;
    }
    Node first = passing(Limit{constant(Value::of_int(1), TypeId::kInt8)}, rows);
    first.estimate = {1, rows->estimate.startup, cost_of(*rows, Request{.goal = 1})};
    append.estimate.rows += 1;
    append.estimate.total += first.estimate.total;
    append.inputs.push_back(make_node(std::move(first)));
  }
  return append.inputs.empty() ? nullptr : make_node(std::move(append));
}

// An order of `keys` that starts as `wanted` does, or nothing if that names another column. `names`
// has what it calls each key.
std::vector<SortKey> grouping_order(std::span<const SortKey> wanted,
                                    std::span<const ColumnId> names,
                                    std::span<const ColumnId> keys) {
  std::vector<SortKey> order;
  for (SortKey key : wanted) {
    const auto name = std::ranges::find(names, key.column);
    if (name == names.end()) {
      return {};
    }
    key.column = keys[name - names.begin()];
    order.push_back(key);
  }
  const bool descending = !order.empty() && order.back().descending;
  for (const ColumnId key : keys) {
    if (!columns_of(order).contains(key)) {
      order.push_back({key, descending, descending});
    }
  }
  return order;
}

// For a step that reads sorted rows, and gives a group as soon as the next begins.
Estimate group_by_group(const Estimate& input, double groups) {
  const double total = input.total + input.rows * cost::kExpression;
  return {groups, input.startup + (total - input.startup) / groups, total};
}

// An ordered-set aggregate's direct argument reads the group's keys, so each set has its own.
struct DirectArgument {
  ColumnId id;
  std::vector<ColumnId> in_each_set;
};

ExprPtr as_in_set(const ExprPtr& expr, const bound::Aggregate& source,
                  const std::vector<std::size_t>& set) {
  const auto is_it = [&](const NamedExpr& key) { return binding::equal(key.expr, expr); };
  if (std::ranges::any_of(source.keys, is_it)) {
    return std::ranges::any_of(set, [&](std::size_t key) { return is_it(source.keys[key]); })
               ? expr
               : constant({}, expr->type);
  }
  std::vector<ExprPtr> args(expr->args.size());
  std::ranges::transform(expr->args, args.begin(),
                         [&](const ExprPtr& arg) { return as_in_set(arg, source, set); });
  return args == expr->args ? expr : make_expr(expr->node, expr->type, std::move(args));
}

void split_direct_arguments(const Planner& planner, const bound::Aggregate& source,
                            const bound::AggregateCall& call, AggregateCall& lowered,
                            Operands& operands, std::vector<DirectArgument>& all) {
  for (std::size_t i = 0; call.function->ordered_set && i + 1 < call.args.size(); ++i) {
    if (!source.grouping_sets.empty() && !free_columns(*call.args[i]).empty()) {
      lowered.args[i] = planner.statement().add_column(call.args[i]->type, "direct argument");
      DirectArgument& argument = all.emplace_back(DirectArgument{lowered.args[i]});
      for (const std::vector<std::size_t>& set : source.grouping_sets) {
        runtime::yield_point();
        argument.in_each_set.push_back(operands.add(as_in_set(call.args[i], source, set)));
      }
    }
  }
}

// Repeats each row for each grouping set, with NULL for the keys that the set lacks. The set's
// number and the GROUPING() values become further keys.
NodePtr expand_grouping_sets(const Planner& planner, NodePtr input, const bound::Aggregate& source,
                             std::span<const DirectArgument> direct, Aggregate& aggregate) {
  bound::Statement& statement = planner.statement();
  const std::vector<ColumnId> key_values = std::exchange(aggregate.keys, {});
  for (const NamedExpr& key : source.keys) {
    aggregate.keys.push_back(key.id);
  }
  for (const bound::GroupingCall& grouping : source.groupings) {
    aggregate.keys.push_back(grouping.id);
  }
  aggregate.keys.push_back(statement.add_column(TypeId::kInt4, "grouping set"));

  // Every set repeats these, so they are made once.
  std::vector<ExprPtr> present;
  std::vector<ExprPtr> absent;
  for (std::size_t key = 0; key < key_values.size(); ++key) {
    present.push_back(statement.reference(key_values[key]));
    absent.push_back(constant({}, statement.type_of(aggregate.keys[key])));
  }
  for (const ColumnId column : input->columns) {
    present.push_back(statement.reference(column));
  }
  Project project;
  for (const std::vector<std::size_t>& set : source.grouping_sets) {
    runtime::heap::make_room();
    runtime::yield_point();
    const auto has = [&](std::size_t key) { return std::ranges::binary_search(set, key); };
    std::vector<Value> fixed(source.keys.size());
    for (const bound::GroupingCall& grouping : source.groupings) {
      std::int64_t bits = 0;
      for (const std::size_t key : grouping.keys) {
        bits = bits << 1 | (has(key) ? 0 : 1);
      }
      fixed.push_back(Value::of_int(bits));
    }
    fixed.push_back(Value::of_int(project.lists.size()));
    std::vector<ExprPtr>& list = project.lists.emplace_back();
    for (std::size_t key = 0; key < fixed.size(); ++key) {
      list.push_back(key < key_values.size()
                         ? (has(key) ? present : absent)[key]
                         : constant(fixed[key], statement.type_of(aggregate.keys[key])));
    }
    list.insert(list.end(), present.begin() + key_values.size(), present.end());
    for (const DirectArgument& argument : direct) {
      list.push_back(statement.reference(argument.in_each_set[project.lists.size() - 1]));
    }
    if (set.empty()) {
      aggregate.certain_groups.push_back(std::move(fixed));
    }
  }
  const double sets = source.grouping_sets.size();
  Node node = passing(std::move(project), std::move(input), sets * cost::kExpression);
  node.columns.insert(node.columns.begin(), aggregate.keys.begin(), aggregate.keys.end());
  for (const DirectArgument& argument : direct) {
    node.columns.push_back(argument.id);
  }
  node.estimate.rows *= sets;
  node.order.clear();
  return make_node(std::move(node));
}

// Groups by all the keys first, so that the grouping sets repeat groups instead of rows.
NodePtr group_finely(NodePtr input, Aggregate& aggregate, double groups) {
  const bool merges_exactly = std::ranges::all_of(aggregate.calls, [](const AggregateCall& call) {
    const types::Aggregate& function = call.function->aggregate;
    return function.merge != nullptr && !function.merging_rounds && call.order.empty();
  });
  if (!merges_exactly || 2 * groups > input->estimate.rows) {
    return input;
  }
  Node node{Aggregate{aggregate.keys, aggregate.calls, {}, Aggregate::Stage::kPartial},
            {input},
            aggregate.keys,
            blocking(input->estimate, cost::kHashProbe, groups)};
  for (const AggregateCall& call : aggregate.calls) {
    node.columns.push_back(call.id);
  }
  aggregate.stage = Aggregate::Stage::kFinal;
  return make_node(std::move(node));
}

// Whether the rows are one table's, and the columns hold its primary key.
bool are_distinct_already(const catalog::Catalog& catalog, const bound::Rel& rel,
                          ColumnSet columns) {
  if (const auto* filter = rel.as<bound::Filter>()) {
    return are_distinct_already(catalog, *filter->input, std::move(columns));
  }
  if (const auto* compute = rel.as<bound::Compute>()) {
    for (const NamedExpr& column : compute->columns) {
      const auto* source = column.expr->as<bound::ColumnRef>();
      if (source != nullptr && columns.contains(column.id) &&
          column.expr->type.id != TypeId::kBpchar) {
        columns.add(source->id);
      }
    }
    return are_distinct_already(catalog, *compute->input, std::move(columns));
  }
  const auto* scan = rel.as<bound::Scan>();
  const catalog::Index* key = scan != nullptr ? scan->table->primary_key() : nullptr;
  return key != nullptr && !catalog::has_doubtful_key(catalog, *scan->table) &&
         std::ranges::all_of(key->parts, [&](const catalog::IndexPart& part) {
           return columns.contains(scan->columns[*part.column]);
         });
}

// Filters that select whole groups can run first.
Conditions take_filters_within(Conditions& filters, const ColumnSet& keys, const ColumnSet& own) {
  return take_movable(filters, [&](const ExprPtr& each) {
    return keys.contains(usage_of(*each).read & own) && treats_equals_alike(*each, keys);
  });
}

Conditions take_key_filters(Conditions& filters, const bound::Aggregate& aggregate) {
  if (aggregate.keys.empty() || !aggregate.grouping_sets.empty()) {
    return {};
  }
  ColumnSet results;
  for (const bound::AggregateCall& call : aggregate.calls) {
    results.add(call.id);
  }
  for (const bound::GroupingCall& grouping : aggregate.groupings) {
    results.add(grouping.id);
  }
  ColumnSet keys;
  for (const NamedExpr& key : aggregate.keys) {
    keys.add(key.id);
  }
  // As in PostgreSQL, one on the keys alone always comes first, and so guards the aggregates.
  Conditions on_keys = take_movable(filters, [&](const ExprPtr& each) {
    const ColumnSet read = free_columns(*each);
    return keys.contains(read) || (!read.overlaps(results) && treats_equals_alike(*each, keys));
  });
  Conditions lowered = take_substituted(on_keys, aggregate.keys);
  filters.insert(filters.end(), on_keys.begin(), on_keys.end());
  return lowered;
}

// Nothing if a call may read to the end of its partition.
std::optional<Window::Reach> reach_of(std::span<const bound::WindowCall> calls) {
  using enum bound::WindowFunction;
  Window::Reach reach;
  const auto reaches = [&](const ExprPtr& distance, int direction) {
    const auto* fixed = distance->as<bound::Constant>();
    if (fixed == nullptr || fixed->value.is_null() || fixed->value.as_int() < 0) {
      return false;
    }
    reach.rows = std::max<std::size_t>(reach.rows, direction > 0 ? fixed->value.as_int() : 0);
    return true;
  };
  for (const bound::WindowCall& call : calls) {
    const bound::Frame& frame = call.frame;
    bool is_bounded =
        call.function != kPercentRank && call.function != kCumeDist && call.function != kNtile;
    if (call.function == kLag || call.function == kLead) {
      is_bounded =
          reaches(call.args.size() > 1 ? call.args[1] : constant(Value::of_int(1), TypeId::kInt4),
                  call.function == kLead ? 1 : -1);
    } else if (is_bounded && !is_rank(call)) {
      const bool by_rows = frame.unit == bound::FrameUnit::kRows;
      reach.peers |= !by_rows || frame.exclusion != bound::FrameExclusion::kNone;
      is_bounded = frame.end.edge == bound::FrameEdge::kCurrentRow ||
                   (by_rows && frame.end.edge == bound::FrameEdge::kPreceding) ||
                   (by_rows && frame.end.edge == bound::FrameEdge::kFollowing &&
                    reaches(frame.end.offset, 1));
    }
    if (!is_bounded) {
      return std::nullopt;
    }
  }
  return reach;
}

// Finds a filter that no rank above some integer passes.
void limit_rank(const Conditions& filters, Window& window) {
  using enum types::Comparison;
  for (const ExprPtr& filter : filters) {
    const std::optional<Comparison> written = as_comparison(*filter);
    for (std::size_t i = 0; written && i < window.calls.size(); ++i) {
      for (const auto& [op, left, right] : {*written, written->mirrored()}) {
        const auto* column = left->as<bound::ColumnRef>();
        if (column != nullptr && column->id == window.calls[i].id && is_rank(window.calls[i]) &&
            (op == kEq || op == kLt || op == kLe) && types::is_integer(right->type.id) &&
            (right->as<bound::Constant>() != nullptr || right->as<bound::Parameter>() != nullptr)) {
          window.most_rank = right;
          window.ranked = i;
        }
      }
    }
  }
}

[[gnu::noinline]] RelPtr first_rows(const RelPtr& rows, const std::vector<SortKey>& order,
                                    std::int64_t count, bool with_ties) {
  return make_rel(bound::Limit{make_rel(bound::Sort{rows, order}),
                               constant(Value::of_int(count), TypeId::kInt8), nullptr,
                               with_ties ? columns_of(order).list() : std::vector<ColumnId>()});
}

}  // namespace

bool is_rank(const bound::WindowCall& call) {
  using enum bound::WindowFunction;
  return call.function == kRowNumber || call.function == kRank || call.function == kDenseRank;
}

NodePtr Planner::plan_op(const bound::Aggregate& aggregate, Request request) {
  Request below{.filters = take_key_filters(request.filters, aggregate)};
  const ColumnSet needed = request.needed | columns_of(request.filters);
  Operands operands(*this, aggregate.input);
  Aggregate step;
  std::vector<ColumnId> columns;
  std::vector<DirectArgument> direct;
  for (const NamedExpr& key : aggregate.keys) {
    step.keys.push_back(operands.add(key.expr));
    columns.push_back(key.id);
  }
  for (const bound::AggregateCall& call : aggregate.calls) {
    if (needed.contains(call.id) || std::ranges::any_of(call.args, [](const ExprPtr& arg) {
          return usage_of(*arg).is_volatile;
        })) {
      step.calls.push_back(lower_call(call, operands));
      split_direct_arguments(*this, aggregate, call, step.calls.back(), operands, direct);
    }
  }
  below.needed = operands.columns();
  NodePtr input = plan(operands.input(), below);
  double groups = estimator_.group_count(step.keys, input->estimate.rows);
  const Request wanted{.order = request.order,
                       .goal = request.goal / estimator_.selectivity(request.filters)};
  NodePtr sorted_input;
  if (aggregate.grouping_sets.empty() && wanted.goal < groups &&
      !usage_of(*operands.input()).is_volatile) {
    below.order = grouping_order(wanted.order, columns, step.keys);
    below.goal = wanted.goal * input->estimate.rows / groups;
    sorted_input = plan_if_sorted(operands.input(), std::move(below));
  }
  std::vector<NamedExpr> groupings;
  if (!aggregate.grouping_sets.empty()) {
    input = group_finely(std::move(input), step, groups);
    input = expand_grouping_sets(*this, std::move(input), aggregate, direct, step);
    columns = step.keys;
    groups += aggregate.grouping_sets.size();
  } else if (step.keys.empty() && reads_indexed_tables(*aggregate.input) &&
             (step.calls.size() == 1 || !usage_of(*aggregate.input).is_volatile)) {
    // Each call would have a scan of its own, so two would copy a volatile condition.
    for (const AggregateCall& call : step.calls) {
      columns.push_back(call.id);
    }
    const auto make = [&](bool is_wary) {
      const NodePtr rows = cheaper(
          input,
          is_wary ? nullptr : extreme_rows(*this, operands.input(), step, operands.columns()), {});
      return make_node({step, {rows}, columns, blocking(rows->estimate, cost::kHashProbe, 1)});
    };
    const NodePtr plain = make(false);
    return filter(std::ranges::all_of(step.calls, is_extreme)
                      ? with_attempt({aggregate}, plain, make)
                      : plain,
                  std::move(request.filters), request.needed);
  } else {
    for (const bound::GroupingCall& grouping : aggregate.groupings) {
      groupings.push_back({grouping.id, constant(Value::of_int(0), TypeId::kInt4)});
    }
  }
  if (columns.size() == 1) {
    estimator_.note_distinct(columns[0], groups);
  }
  for (std::size_t i = 0;
       columns.size() > 1 && aggregate.grouping_sets.empty() && i < columns.size(); ++i) {
    estimator_.note_distinct(columns[i], estimator_.group_count({&step.keys[i], 1}, groups));
  }
  for (const AggregateCall& call : step.calls) {
    columns.push_back(call.id);
  }
  const Estimate estimate = blocking(input->estimate, cost::kHashProbe, groups);
  NodePtr node = make_node({step, {input}, columns, estimate});
  if (sorted_input) {
    step.sorted = true;
    node = cheaper(node,
                   make_node({std::move(step),
                              {sorted_input},
                              std::move(columns),
                              group_by_group(sorted_input->estimate, groups),
                              wanted.order}),
                   wanted);
  }
  return filter(project(std::move(node), needed, groupings), std::move(request.filters),
                request.needed);
}

NodePtr Planner::plan_op(const bound::Window& window, Request request) {
  ColumnSet own = usage_of(*window.input).defined;
  for (const bound::WindowCall& call : window.calls) {
    own.add(call.id);
  }
  Request below{.filters = take_filters_within(request.filters, ColumnSet(window.partition), own)};
  const ColumnSet needed = request.needed | columns_of(request.filters);
  Operands operands(*this, window.input);
  Window step{window.partition, window.order, {}, reach_of(window.calls)};
  const auto lower = [&](ExprPtr& expr, std::optional<ColumnId> filter) {
    expr = statement().reference(operands.add(expr, filter));
  };
  for (bound::WindowCall call : window.calls) {
    std::optional<ColumnId> filter;
    if (call.filter) {
      filter = operands.add_filter(call.filter);
      call.filter = statement().reference(*filter);
    }
    for (ExprPtr& arg : call.args) {
      lower(arg, filter);
    }
    for (bound::FrameBound* edge : {&call.frame.start, &call.frame.end}) {
      if (edge->range_key) {
        lower(edge->range_key, {});
        lower(edge->offset, {});
      }
    }
    step.calls.push_back(std::move(call));
  }
  std::vector<SortKey> order;
  order.reserve(window.partition.size() + window.order.size());
  for (const ColumnId column : window.partition) {
    order.push_back({column});
  }
  order.insert(order.end(), window.order.begin(), window.order.end());
  below.needed = needed | operands.columns() | columns_of(order);
  if (!usage_of(*operands.input()).is_volatile) {
    limit_rank(request.filters, step);
  }
  double last_rank = kAllRows;
  if (step.most_rank && step.partition.empty()) {
    const std::optional<Value> most = estimator_.preview(*step.most_rank);
    last_rank = most ? std::max<double>(1, most->as_int()) : kDefaultLimitRows;
  }
  if (step.reach) {
    const bool keeps_order = std::ranges::mismatch(request.order, order).in1 == request.order.end();
    below.goal =
        std::min(last_rank,
                 keeps_order ? request.goal / estimator_.selectivity(request.filters) : kAllRows) +
        static_cast<double>(step.reach->rows);
  }
  const Request read{.goal = step.reach ? last_rank : kAllRows};
  // A Limit can try a plan that needs luck, and keep another beside it.
  RelPtr rows = operands.input();
  if (last_rank <= kMostRowsHeldBack && step.most_rank->as<bound::Constant>() != nullptr &&
      !order.empty() && step.calls[step.ranked].function != bound::WindowFunction::kDenseRank &&
      std::ranges::all_of(step.calls, is_rank)) {
    rows = first_rows(rows, order, static_cast<std::int64_t>(last_rank),
                      step.calls[step.ranked].function == bound::WindowFunction::kRank);
  }
  Node node =
      passing(std::move(step), plan_sorted(rows, std::move(below), order), cost::kHashInsert);
  node.estimate.total = cost_of(node, read);
  node.estimate.rows = std::min(node.estimate.rows, last_rank);
  for (const bound::WindowCall& call : window.calls) {
    node.columns.push_back(call.id);
  }
  return filter(make_node(std::move(node)), std::move(request.filters), request.needed);
}

NodePtr Planner::plan_op(const bound::Distinct& distinct, Request request) {
  const ColumnSet keys(distinct.keys);
  if (are_distinct_already(catalog(), *distinct.input, keys)) {
    return plan(distinct.input, std::move(request));
  }
  const auto* sorted = distinct.input->as<bound::Sort>();
  if (sorted != nullptr && keys.contains(columns_of(sorted->keys))) {
    const RelPtr unsorted = make_rel(bound::Distinct{sorted->input, distinct.keys});
    return plan_op(bound::Sort{unsorted, sorted->keys}, std::move(request));
  }
  Request below{.filters =
                    take_filters_within(request.filters, keys, usage_of(*distinct.input).defined)};
  below.needed = request.needed | columns_of(request.filters) | keys;
  std::vector<SortKey> order = sorted != nullptr ? sorted->keys : std::vector<SortKey>();
  const auto first_other =
      std::ranges::find_if(order, [&](const SortKey& key) { return !keys.contains(key.column); });
  const bool adjacent =
      sorted != nullptr && columns_of(std::span(order.begin(), first_other)).contains(keys);
  if (sorted != nullptr) {
    below.needed.add(columns_of(order));
  }
  const ColumnSet needed = below.needed;
  const NodePtr input = plan(distinct.input, below);
  Node node = passing(Distinct{distinct.keys, adjacent}, input, cost::kHashProbe);
  const double groups = estimator_.group_count(distinct.keys, node.estimate.rows);
  node.estimate.rows = groups;
  // What a filter leaves says nothing of the column, which other plans of this input will read too.
  if (distinct.keys.size() == 1 && below.filters.empty()) {
    estimator_.note_distinct(distinct.keys[0], node.estimate.rows);
  }
  if (!adjacent) {
    node.order.clear();  // Rows that spill come out later.
  }
  NodePtr result = sort(make_node(std::move(node)), order, needed, kAllRows);
  const Request wanted{.order = sorted != nullptr ? std::vector<SortKey>() : request.order,
                       .goal = request.goal / estimator_.selectivity(request.filters)};
  if (wanted.goal < groups && (adjacent || !wanted.order.empty()) &&
      !usage_of(*distinct.input).is_volatile) {
    below.order = adjacent ? order : grouping_order(wanted.order, distinct.keys, distinct.keys);
    below.goal = 1 + std::max(0.0, wanted.goal - 1) * input->estimate.rows / groups;
    const Request read{.goal = below.goal};
    if (const NodePtr rows = plan_if_sorted(distinct.input, std::move(below))) {
      Node unique = passing(Distinct{distinct.keys, true}, rows);
      unique.estimate = group_by_group(rows->estimate, groups);
      // A group is given as soon as it begins, so the last that is wanted costs nearly nothing.
      unique.estimate.startup = cost_of(*rows, read);
      unique.estimate.total =
          std::min(unique.estimate.total, unique.estimate.startup * (1 + groups / wanted.goal / 8));
      result = cheaper(result, make_node(std::move(unique)), wanted);
    }
  }
  return filter(std::move(result), std::move(request.filters), request.needed);
}

}  // namespace baton::sql::plan
