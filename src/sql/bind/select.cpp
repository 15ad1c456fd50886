#include "sql/bind/select.h"

#include <algorithm>

#include "sql/bind/call.h"
#include "sql/bind/coerce.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/from.h"
#include "sql/bind/grouping.h"
#include "sql/bind/skippable_part.h"
#include "sql/bind/targets.h"
#include "sql/bind/window.h"
#include "sql/bound/walk.h"

namespace baton::sql::binding {
namespace {

constexpr Clause kSelectList{.name = "SELECT", .aggregates = true, .windows = true, .sets = true};
constexpr Clause kGroupBy{.name = "GROUP BY", .sets = true};
constexpr Clause kHaving{.name = "HAVING", .aggregates = true};

// ORDER BY and DISTINCT, by index into a TargetList.
struct Ordering {
  struct Key {
    std::size_t index;
    bool descending = false;
    bool nulls_first = false;
  };

  bool sorts_by(std::size_t index) const {
    return std::ranges::count(sort, index, &Key::index) > 0;
  }

  std::vector<Key> sort;
  std::optional<std::vector<std::size_t>> distinct;
};

Ordering bind_order_by(const Scope& scope, TargetList& targets,
                       const std::vector<ast::SortKey>& keys) {
  Ordering ordering;
  for (const ast::SortKey& key : keys) {
    const std::size_t index = targets.find_or_add(*key.expr, "ORDER BY");
    located(key.expr->offset,
            [&] { require_ordering(scope.binder, targets.values()[index].expr->type); });
    if (!ordering.sorts_by(index)) {
      ordering.sort.push_back({index, key.descending, key.nulls_first});
    }
  }
  return ordering;
}

std::vector<std::size_t> bind_distinct(Binder& binder, TargetList& targets) {
  if (targets.values().size() > targets.result_width()) {
    throw SqlError(sqlstate::kInvalidColumnReference,
                   "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
  }
  std::vector<std::size_t> keys;
  for (NamedValue& value : targets.values()) {
    value.expr = settle_type(binder, value.expr);
    keys.push_back(keys.size());
  }
  return keys;
}

// Keys that ORDER BY leaves out are sorted by as well, as in PostgreSQL.
std::vector<std::size_t> bind_distinct_on(TargetList& targets, const ast::ExprList& items,
                                          Ordering& ordering) {
  std::vector<std::size_t> keys;
  for (const ast::ExprPtr& item : items) {
    const std::size_t index = targets.find_or_add(*item, "DISTINCT ON");
    if (std::ranges::count(keys, index) == 0) {
      keys.push_back(index);
    }
    if (!ordering.sorts_by(index)) {
      ordering.sort.push_back({index});
    }
  }
  for (std::size_t i = 0; i < keys.size(); ++i) {
    if (std::ranges::count(keys, ordering.sort[i].index) == 0) {
      throw SqlError(sqlstate::kInvalidColumnReference,
                     "SELECT DISTINCT ON expressions must match initial ORDER BY expressions")
          .at(items.front()->offset);
    }
  }
  return keys;
}

ExprPtr bind_count(Scope& scope, const ast::ExprPtr& count, std::string_view clause) {
  if (!count) {
    return nullptr;
  }
  return located(count->offset, [&] {
    return coerce_argument(scope.binder, bind_without_columns(scope, *count, {.name = clause}),
                           TypeId::kInt8, clause);
  });
}

// Which values wait until the rows are sorted and DISTINCT ON has picked some. As in PostgreSQL,
// those are the volatile ones and, unless any of them is sorted on, the ones that read `sets`.
std::vector<bool> find_late_values(const std::vector<NamedValue>& values, const Ordering& ordering,
                                   std::span<const PendingSet> sets, bool& sets_are_late) {
  bound::ColumnSet expanded;
  for (const PendingSet& set : sets) {
    expanded.add(set.call.columns);
  }
  const auto reads_set = [&](std::size_t index) {
    return !sets.empty() && free_columns(*values[index].expr).overlaps(expanded);
  };
  const auto is_key = [&](std::size_t index) {
    return ordering.sorts_by(index) ||
           (ordering.distinct && std::ranges::count(*ordering.distinct, index) > 0);
  };
  sets_are_late = true;
  for (std::size_t i = 0; i < values.size(); ++i) {
    sets_are_late = sets_are_late && !(is_key(i) && reads_set(i));
  }
  std::vector<bool> late(values.size());
  for (std::size_t i = 0; i < values.size(); ++i) {
    late[i] = !is_key(i) &&
              ((sets_are_late && reads_set(i)) ||
               ((ordering.distinct || !sets.empty()) && usage_of(*values[i].expr).is_volatile));
  }
  return late;
}

// Everything from the expansion of `sets` and the Compute of the targets up.
BoundQuery finish(Scope& scope, const ast::Query& query, RelPtr rel, TargetList& targets,
                  const Ordering& ordering, std::span<const PendingSet> sets = {}) {
  std::vector<NamedValue>& values = targets.values();
  bool sets_are_late = false;
  const std::vector<bool> late = query.order_by.empty()
                                     ? std::vector<bool>(values.size())
                                     : find_late_values(values, ordering, sets, sets_are_late);
  const auto compute_values = [&](bool late_ones) {
    if (sets_are_late == late_ones) {
      rel = expand_sets(std::move(rel), sets);
    }
    ColumnMaker maker(scope.binder, scope.outer_columns);
    for (std::size_t i = 0; i < values.size(); ++i) {
      if (late[i] == late_ones && values[i].expr->type.id != TypeId::kUnknown) {
        values[i].expr = maker.reference_for(values[i].expr, values[i].name);
      }
    }
    rel = maker.compute(std::move(rel));
  };
  compute_values(false);
  const auto id_of = [&](std::size_t index) {
    return values[index].expr->as<bound::ColumnRef>()->id;
  };

  bound::Limit limit{.count = bind_count(scope, query.limit, "LIMIT"),
                     .offset = bind_count(scope, query.offset, "OFFSET")};
  if (!ordering.sort.empty()) {
    bound::Sort sort{.input = std::move(rel)};
    for (const Ordering::Key& key : ordering.sort) {
      sort.keys.push_back({id_of(key.index), key.descending, key.nulls_first});
      if (query.with_ties) {
        limit.ties.push_back(id_of(key.index));
      }
    }
    rel = make_rel(std::move(sort));
  }
  if (ordering.distinct) {
    bound::Distinct distinct{.input = std::move(rel)};
    for (const std::size_t index : *ordering.distinct) {
      require_equality(scope.binder, values[index].expr->type);
      distinct.keys.push_back(id_of(index));
    }
    rel = make_rel(std::move(distinct));
  }
  compute_values(true);
  if (!scope.locks.empty()) {
    rel = make_rel(bound::Lock{std::move(rel), std::move(scope.locks)});
  }
  if (limit.count || limit.offset) {
    limit.input = std::move(rel);
    rel = make_rel(std::move(limit));
  }
  values.resize(targets.result_width());
  return {std::move(rel), std::move(values)};
}

// Makes everything above the grouping read groups.
RelPtr apply_grouping(Scope& scope, RelPtr input, TargetList& targets, const ExprPtr& having) {
  if (scope.ungrouped_use) {
    throw std::move(*scope.ungrouped_use);
  }
  if (scope.reads_own_rows && !scope.aggregate.calls.empty()) {
    throw SqlError(sqlstate::kInvalidRecursion,
                   "aggregate functions are not allowed in a recursive query's recursive term");
  }
  for (std::size_t target = 0; NamedValue & value : targets.values()) {
    const ExprPtr key = find_key(scope, value.expr, target++);
    value.expr = key ? key : read_group(scope, value.expr);
  }
  for (ExprPtr* expr : window_inputs(scope)) {
    *expr = read_group(scope, *expr);
  }
  for (PendingSet& set : std::span(scope.sets).subspan(scope.sets_beneath_grouping)) {
    set.call.call = read_group(scope, set.call.call);
  }
  ExprPtr condition = read_group(scope, having);
  // An ordered-set aggregate's direct arguments must be the same throughout a group.
  for (const bound::AggregateCall& call : std::vector(scope.aggregate.calls)) {
    for (std::size_t i = 0; call.function->ordered_set && i + 1 < call.args.size(); ++i) {
      read_group(scope, call.args[i]);
      if (any_node(*call.args[i], [&](const bound::Expr& part) {
            return part.as<bound::Subquery>() != nullptr && reads_a_rolled_up_key(scope, part);
          })) {
        throw unsupported(
            "a subquery in a direct argument that reads a key which a grouping set lacks");
      }
    }
  }
  scope.aggregate.input = std::move(input);
  return filtered(make_rel(std::move(scope.aggregate)), std::move(condition));
}

void check_lockable(const Scope& scope, const ast::Select& select,
                    ast::RowLocking::Strength strength) {
  const std::string_view obstacle = select.distinct                  ? "DISTINCT clause"
                                    : scope.has_group_by             ? "GROUP BY clause"
                                    : select.having                  ? "HAVING clause"
                                    : !scope.aggregate.calls.empty() ? "aggregate functions"
                                    : scope.window_calls > 0         ? "window functions"
                                    : !scope.sets.empty()
                                        ? "set-returning functions in the target list"
                                        : "";
  if (!obstacle.empty()) {
    throw SqlError(sqlstate::kFeatureNotSupported, "{} is not allowed with {}", lock_name(strength),
                   obstacle);
  }
}

// As in PostgreSQL, EXISTS computes no select list, groups or order where they cannot change its
// answer, and so makes none of their calls. `rows` are those that pass WHERE.
BoundQuery for_exists(Binder& binder, const ast::Query& query, BoundQuery whole, RelPtr rows) {
  const ExprPtr count = query.limit ? whole.rel->as<bound::Limit>()->count : nullptr;
  if (count && (reads_columns(*count) || volatility_of(*count) != types::Volatility::kImmutable)) {
    return whole;
  }
  settle_columns(binder, std::move(whole));  // A parameter still gets its type.
  return {count ? make_rel(bound::Limit{std::move(rows), count}) : std::move(rows), {}};
}

// Whether it has a result if any row passes WHERE, and else none, apart from its LIMIT.
bool has_result_of_any_row(const Scope& scope, const ast::Query& query) {
  const ast::Select& select = *query.as<ast::Select>();
  const auto may_be_empty_set = [](const ast::ExprPtr& key) {
    return key->as<ast::GroupingSet>() != nullptr;
  };
  return !select.having && !query.offset && query.locking.empty() && scope.sets.empty() &&
         scope.aggregate.calls.empty() && scope.window_calls == 0 &&
         std::ranges::none_of(select.group_by, may_be_empty_set);
}

}  // namespace

BoundQuery bind_select(Scope& scope, const ast::Query& query, const QueryPlace& place) {
  const std::optional<RowLock>& outer_lock = place.lock;
  const ast::Select& select = *query.as<ast::Select>();
  RelPtr rel = bind_from(scope, nullptr, select.from, {query.locking, outer_lock});
  rel = filtered(std::move(rel),
                 bind_condition(scope, select.where, {.name = "WHERE", .inlines = true}, "WHERE"));

  const SkippablePart columns(scope.binder);
  scope.clause = kSelectList;
  TargetList targets(scope, select.targets);
  if (!select.group_by.empty()) {
    const Override in_group_by(scope.clause, kGroupBy);
    bind_group_by(scope, select, targets);
    scope.sets_beneath_grouping = scope.sets.size();
    rel = expand_sets(std::move(rel), scope.sets);
  }
  declare_windows(scope, select.windows);
  targets.bind_all();
  const ExprPtr having = bind_condition(scope, select.having, kHaving, "HAVING");
  Ordering ordering = bind_order_by(scope, targets, query.order_by);
  if (select.distinct) {
    ordering.distinct = select.distinct_on.empty()
                            ? bind_distinct(scope.binder, targets)
                            : bind_distinct_on(targets, select.distinct_on, ordering);
  }
  targets.separate_sets();
  columns.end();
  if (outer_lock || !query.locking.empty()) {
    check_lockable(scope, select,
                   outer_lock ? outer_lock->strength : query.locking.front().strength);
  }

  const RelPtr rows = place.in_exists && has_result_of_any_row(scope, query) ? rel : nullptr;
  if (scope.has_group_by || having || !scope.aggregate.calls.empty()) {
    rel = apply_grouping(scope, std::move(rel), targets, having);
  }
  rel = apply_windows(scope, std::move(rel));
  const std::vector<PendingSet> sets(scope.sets.begin() + scope.sets_beneath_grouping,
                                     scope.sets.end());
  BoundQuery whole = finish(scope, query, std::move(rel), targets, ordering, sets);
  return rows ? for_exists(scope.binder, query, std::move(whole), rows) : std::move(whole);
}

BoundQuery sort_and_limit(Scope& scope, const ast::Query& query, BoundQuery input) {
  if (query.order_by.empty() && !query.limit && !query.offset) {
    return input;
  }
  RangeEntry entry{.kind = RangeEntry::Kind::kSubquery, .name_visible = false};
  for (const NamedValue& column : input.columns) {
    entry.columns.push_back({column.name, column.expr->as<bound::ColumnRef>()->id});
  }
  scope.add_entry(std::move(entry));
  scope.clause = {.name = "ORDER BY of a set operation or VALUES"};
  TargetList targets(scope, std::move(input.columns));
  const Ordering ordering = bind_order_by(scope, targets, query.order_by);
  if (query.as<ast::SetOperation>() && targets.values().size() > targets.result_width()) {
    throw SqlError(sqlstate::kFeatureNotSupported, "invalid UNION/INTERSECT/EXCEPT ORDER BY clause")
        .with_detail("Only result column names can be used, not expressions or functions.");
  }
  return finish(scope, query, std::move(input.rel), targets, ordering);
}

}  // namespace baton::sql::binding
