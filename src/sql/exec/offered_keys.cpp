#include "sql/exec/offered_keys.h"

#include <utility>

#include "types/ordering.h"

namespace baton::sql::exec {

std::optional<std::size_t> OfferedKeys::pass_through(const plan::Node& node) {
  bool is_volatile = false;
  for_each_expression(node, [&](const bound::Expr& expr) {
    is_volatile =
        is_volatile || (expr.as<bound::ColumnRef>() == nullptr && usage_of(expr).is_volatile);
  });
  if (is_volatile) {
    return std::nullopt;
  }
  const auto if_from = [&](std::size_t input) {
    return std::ranges::count(node.input(input).columns, column) != 0 ? std::optional(input)
                                                                      : std::nullopt;
  };
  if (const auto* project = node.as<plan::Project>()) {
    const auto* source =
        project->lists[0][position_of(node.columns, column)]->as<bound::ColumnRef>();
    if (source == nullptr || project->lists.size() != 1) {
      return std::nullopt;
    }
    column = source->id;
    return if_from(0);
  }
  if (const auto* join = node.as<plan::HashJoin>()) {
    if (if_from(0)) {
      return join->build_rows == plan::Lone::kNone ? if_from(0) : std::nullopt;
    }
    return join->probe_rows == plan::Lone::kNone && (is_lasting || !join->keeps_table)
               ? if_from(1)
               : std::nullopt;
  }
  if (const auto* aggregate = node.as<plan::Aggregate>()) {
    const std::size_t position = position_of(node.columns, column);
    if (position >= aggregate->keys.size() || !aggregate->certain_groups.empty()) {
      return std::nullopt;
    }
    column = aggregate->keys[position];
    return if_from(0);
  }
  return node.as<plan::Filter>() != nullptr || node.as<plan::LookupJoin>() != nullptr ||
                 node.as<plan::NestedLoop>() != nullptr || node.as<plan::Exchange>() != nullptr
             ? if_from(0)
             : std::nullopt;
}

bool OfferedKeys::suit(const plan::Node& scan) {
  const auto* step = scan.as<plan::TableScan>();
  return step != nullptr && step->uses_stripes &&
         (!step->filter || !usage_of(*step->filter).is_volatile);
}

JoinFilters::JoinFilters(const plan::Node& join, const State& state, bool is_lasting)
    : memory_(state.workspace()) {
  const plan::HashJoin& step = *join.as<plan::HashJoin>();
  const auto is_integer = [&](ColumnId id) {
    return types::ordering_of(state.type_of(id).id).kind == types::OrderKind::kInteger;
  };
  keys_.reserve(step.probe_keys.size());
  for (std::size_t i = 0; i < step.probe_keys.size() && step.probe_rows != plan::Lone::kUnmatched;
       ++i) {
    OfferedKeys traced{step.probe_keys[i], nullptr, is_lasting};
    const plan::Node* node = &join.input(0);
    while (const std::optional<std::size_t> input = traced.pass_through(*node)) {
      node = &node->input(*input);
    }
    if (OfferedKeys::suit(*node) && is_integer(step.build_keys[i]) && is_integer(traced.column)) {
      keys_.push_back(
          {position_of(join.input(1).columns, step.build_keys[i]), node->estimate.rows});
      offers_.push_back({step.probe_keys[i], &keys_.back().filter, is_lasting});
    }
  }
}

void JoinFilters::clear() {
  for (Key& key : keys_) {
    key = {key.position, key.most_values};
  }
  memory_.release();
}

void JoinFilters::add(const Batch& batch) {
  for (Key& key : keys_) {
    const std::size_t count = key.values.size() + batch.rows;
    if (key.is_given_up || static_cast<double>(key.values.size()) > key.most_values ||
        !memory_.allows(3 * keys_.size() * count * sizeof(std::int64_t))) {
      key = {key.position, key.most_values, {}, true};
      continue;
    }
    for (const Value value : std::span(batch.columns[key.position], batch.rows)) {
      if (!value.is_null()) {
        key.values.push_back(value.as_int());
      }
    }
  }
}

void JoinFilters::finish() {
  for (Key& key : keys_) {
    if (!key.is_given_up) {
      key.filter.emplace(std::exchange(key.values, std::vector<std::int64_t>()));
    }
  }
}

}  // namespace baton::sql::exec
