// Plans a partitioned table as its partitions, each in its own best way. Those that constants rule
// out are never planned, and a run leaves out those that its parameters do.
#include <algorithm>

#include "catalog/keys.h"
#include "catalog/partitions.h"
#include "runtime/task.h"
#include "sql/bind/corrections.h"
#include "sql/plan/cost.h"
#include "sql/plan/key_conditions.h"

namespace baton::sql::plan {
namespace {

using catalog::Oid;

struct PartitionPlan {
  Oid oid;
  NodePtr node;
};

// Nothing unless the keys are all constants.
std::optional<std::vector<Oid>> select_by_constants(const TableScan& keys) {
  const auto value_of = [](const ExprPtr& expr) {
    const auto* constant = expr->as<bound::Constant>();
    return constant != nullptr && !constant->value.is_null() ? std::optional(constant->value)
                                                             : std::nullopt;
  };
  std::vector<std::vector<types::Value>> prefixes(1);
  for (const KeyMatch& match : keys.prefix) {
    if (match.kind != KeyMatch::Kind::kValues || prefixes.size() > 1 ||
        !std::ranges::all_of(match.values,
                             [&](const ExprPtr& each) { return value_of(each).has_value(); })) {
      return std::nullopt;
    }
    prefixes.resize(match.values.size(), std::vector(prefixes.front()));
    for (std::size_t i = 0; i < prefixes.size(); ++i) {
      prefixes[i].push_back(*value_of(match.values[i]));
    }
  }
  std::array<std::optional<catalog::Bound>, 2> bounds;
  for (const KeyBound* edge : {&keys.low, &keys.high}) {
    if (edge->value && !value_of(edge->value)) {
      return std::nullopt;
    }
    if (edge->value) {
      bounds[edge == &keys.low ? 0 : 1] = {*value_of(edge->value), edge->inclusive};
    }
  }
  std::vector<Oid> selected;
  catalog::RangeBuilder builder;
  for (const std::vector<types::Value>& prefix : prefixes) {
    catalog::select_partitions(*keys.table->table->partitioning, prefix,
                               builder.build(*keys.index, prefix, bounds[0], bounds[1]), selected);
  }
  std::ranges::sort(selected);
  return selected;
}

// Whether partitions, taken in the order of their bounds or against it, give rows in this order.
bool follows_bounds(const bound::Scan& scan, std::span<const SortKey> order) {
  const catalog::Partitioning& partitioning = *scan.table->partitioning;
  const std::vector<catalog::IndexPart>& parts = partitioning.key.parts;
  return partitioning.strategy == catalog::PartitionStrategy::kRange &&
         order.size() >= parts.size() &&
         std::ranges::equal(parts, order.first(parts.size()),
                            [&](const auto& part, const SortKey& key) {
                              return part.column && scan.columns[*part.column] == key.column &&
                                     key.descending == order.front().descending;
                            });
}

bool selects_one(const TableScan& keys) {
  return keys.prefix.size() == keys.index->parts.size() &&
         std::ranges::all_of(keys.prefix, &KeyMatch::is_single);
}

Node append_partitions(const TableScan& keys, std::span<const PartitionPlan> plans,
                       const std::vector<ColumnId>& columns, double share) {
  const auto pruning = std::make_shared<Pruning>(Pruning{keys});
  Node all{
      Append{pruning}, {}, columns, {0, plans.front().node->estimate.startup, cost::kExpression}};
  for (const auto& [oid, node] : plans) {
    pruning->inputs[oid] = all.inputs.size();
    all.inputs.push_back(node);
    all.estimate.rows += node->estimate.rows * share;
    all.estimate.total += node->estimate.total * share;
  }
  all.estimate.rows = std::max(1.0, all.estimate.rows);
  all.estimate.total = std::max(all.estimate.total, all.estimate.startup);
  return all;
}

// The partitions are each in the order. Those that do not follow one another are merged.
NodePtr combine_in_order(const TableScan& keys, std::vector<PartitionPlan> plans,
                         const std::vector<ColumnId>& columns, const std::vector<SortKey>& order,
                         double share, bool is_order_of_bounds) {
  std::size_t chained = selects_one(keys) ? plans.size() : 1;
  if (!selects_one(keys) && is_order_of_bounds) {
    chained = plans.size() -
              (plans.back().oid == keys.table->table->partitioning->default_partition ? 1 : 0);
    if (order.front().descending) {
      std::reverse(plans.begin(), plans.begin() + static_cast<std::ptrdiff_t>(chained));
    }
  }
  Node merged{MergeAppend{}, {}, columns, {0, 0, 0}, order};
  for (std::span<const PartitionPlan> left = plans; !left.empty(); chained = 1) {
    const std::size_t count = std::max<std::size_t>(chained, 1);
    Node chain = append_partitions(keys, left.first(count), columns, share);
    left = left.subspan(count);
    chain.order = order;
    merged.estimate.rows += chain.estimate.rows;
    merged.estimate.startup += chain.estimate.startup;
    merged.estimate.total += chain.estimate.total + chain.estimate.rows * cost::kHashInsert;
    merged.inputs.push_back(make_node(std::move(chain)));
  }
  return merged.inputs.size() == 1 ? merged.inputs.front() : make_node(std::move(merged));
}

}  // namespace

const bound::Scan& Planner::scan_of_partition(const bound::Scan& parent, Oid partition) {
  bound::Scan scan{.table = &catalog().table(partition),
                   .alias = catalog().table(partition).name,
                   .row = parent.row};
  for (const catalog::Column& column : scan.table->columns) {
    const auto position = column.dropped ? std::nullopt : parent.table->find_column(column.name);
    scan.columns.push_back(position ? parent.columns[*position]
                                    : statement().add_column(column.type));
  }
  return *plan_.rewritten.emplace_back(make_rel(std::move(scan)))->as<bound::Scan>();
}

NodePtr Planner::plan_partitions(const bound::Scan& scan, Request request) {
  stack_.check();
  const catalog::Table& table = *scan.table;
  const bool trusts_bounds = has_rows_in_place(table, catalog()) && !catalog::has_stray_rows(table);
  Conditions unused = trusts_bounds ? request.filters : Conditions();
  TableScan keys = *KeyMatcher(*this, scan, table.partitioning->key).match(unused, false);
  std::vector<Oid> partitions = catalog::partitions_of(table);
  if (const std::optional<std::vector<Oid>> selected = select_by_constants(keys)) {
    std::erase_if(partitions,
                  [&](Oid each) { return !std::ranges::binary_search(*selected, each); });
    keys = {.table = &scan, .index = keys.index};
  }
  const ColumnSet own(scan.columns);
  if (!own.contains(columns_of(request.order))) {
    request.order.clear();
    request.goal = kAllRows;
  }
  request.needed.add(columns_of(request.order));
  std::vector<ColumnId> columns = keep_needed(scan.columns, request.needed);
  if (request.needed.contains(scan.row)) {
    columns.push_back(scan.row);
  }
  if (partitions.empty()) {
    return make_node({Values{}, {}, columns, {1, 0, 0}, request.order});
  }

  const bool was_in_partitions = std::exchange(in_partitions_, true);
  if (!was_in_partitions) {  // Sampling each would take too long, so the largest stands for all.
    const bound::Scan* largest = &scan;
    while (largest->table->partitioning && !catalog::partitions_of(*largest->table).empty()) {
      largest = &scan_of_partition(
          *largest, std::ranges::max(
                        largest == &scan ? partitions : catalog::partitions_of(*largest->table), {},
                        [&](Oid each) { return estimator_.table_rows(catalog().table(each)); }));
    }
    estimator_.note_table(*largest);
  }
  std::vector<PartitionPlan> plans;
  bool any_streams = false;
  const std::vector<catalog::ColumnPosition> live = table.live_columns();
  for (const Oid partition : partitions) {
    const bound::Scan& part = scan_of_partition(scan, partition);
    // A function that ADD COLUMN calls can read a partition that has yet to get the column.
    bound::Compute filled;
    for (const ColumnSet present(part.columns); const catalog::ColumnPosition position : live) {
      if (const ColumnId column = scan.columns[position]; !present.contains(column)) {
        filled.input = make_rel(part);
        filled.columns.push_back(
            {column, make_expr(bound::Constant{}, statement().reference(column)->type)});
      }
    }
    plans.push_back(
        {partition,
         filled.input
             ? plan(RelPtr(plan_.rewritten.emplace_back(make_rel(std::move(filled)))), request)
             : plan_op(part, request)});
    any_streams |= !request.order.empty() && is_sorted_by(*plans.back().node, request.order);
    runtime::yield_point();
  }
  in_partitions_ = was_in_partitions;
  const catalog::Index* primary = table.primary_key();
  if (!in_partitions_ && primary != nullptr && primary->uses.size() == 1) {
    estimator_.note_distinct(scan.columns[primary->uses.front()], estimator_.table_rows(table));
  }
  if (plans.size() == 1 && !keys.has_key_range()) {
    return plans.front().node;
  }

  const double share = selects_one(keys) ? 1.0 / static_cast<double>(plans.size()) : 1;
  const bool is_order_of_bounds =
      trusts_bounds && !request.order.empty() && follows_bounds(scan, request.order);
  if (!any_streams && !is_order_of_bounds) {
    return make_node(append_partitions(keys, plans, columns, share));
  }
  for (PartitionPlan& each : plans) {
    each.node = sort(each.node, request.order, ColumnSet(columns), request.goal);
  }
  return combine_in_order(keys, std::move(plans), columns, request.order, share,
                          is_order_of_bounds);
}

}  // namespace baton::sql::plan
