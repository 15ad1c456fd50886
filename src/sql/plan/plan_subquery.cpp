// Plans the subqueries that stay inside expressions.
#include <algorithm>
#include <utility>

#include "sql/plan/cost.h"
#include "sql/plan/movable_conditions.h"

namespace baton::sql::plan {
namespace {

// A hash table is built anyway if it costs no more than this many runs, since too low an estimate
// of their number would make the query quadratic.
constexpr double kLeastUses = 10;
constexpr double kWorthGrouping = 10 * cost::kWorthASecondLook;

double cost_of_grouping(const Node& groups) {
  return groups.estimate.total + groups.estimate.rows * cost::kHashInsert;
}

// The columns that its rows must have.
ColumnSet columns_wanted(const Expr& expr, const bound::Usage& usage) {
  const auto& subquery = *expr.as<bound::Subquery>();
  return subquery.kind == bound::SubqueryKind::kAny ? free_columns(*expr.args[0]) & usage.defined
         : subquery.kind == bound::SubqueryKind::kExists ? ColumnSet()
                                                         : ColumnSet({&subquery.result, 1});
}

double goal_of(const bound::Subquery& subquery) {
  return subquery.kind == bound::SubqueryKind::kExists ? 1 : kAllRows;
}

// If the query is one row of aggregates, and reads `outer` only in equalities at the top of their
// input: the same, grouped by the inner sides of those. Else null.
RelPtr group_by_outer_values(const RelPtr& query, const ColumnSet& outer,
                             bound::Statement& statement, SubqueryPlan::Grouped& grouped) {
  if (const auto* compute = query->as<bound::Compute>()) {
    const RelPtr below = group_by_outer_values(compute->input, outer, statement, grouped);
    return below ? make_rel(bound::Compute{below, compute->columns}) : nullptr;
  }
  const auto* aggregate = query->as<bound::Aggregate>();
  // The two ways meet the rows in different orders, which must not show.
  const auto ignores_order = [](const bound::AggregateCall& call) {
    return call.function->aggregate.merge != nullptr && !call.function->aggregate.merging_rounds;
  };
  const auto* filter = aggregate != nullptr ? aggregate->input->as<bound::Filter>() : nullptr;
  if (filter == nullptr || filter->hides_rows || !aggregate->keys.empty() ||
      !aggregate->grouping_sets.empty() || !std::ranges::all_of(aggregate->calls, ignores_order)) {
    return nullptr;
  }
  Conditions own;
  add_conditions(filter->condition, own);
  const Equalities sides = split_equalities(
      conjunction(
          take_if(own, [&](const bound::Usage& usage) { return usage.read.overlaps(outer); })),
      usage_of(*filter->input).defined);
  bound::Aggregate result{
      make_rel(bound::Filter{filter->input, conjunction(std::move(own))}), {}, aggregate->calls};
  for (const ExprPtr& key : sides.keys) {
    result.keys.push_back({grouped.keys.emplace_back(statement.add_column(key->type)), key});
  }
  grouped.operands = sides.operands;
  return !sides.keys.empty() ? make_rel(std::move(result)) : nullptr;
}

// An EXISTS asks whether its outer values have a group.
RelPtr group_subquery(bound::SubqueryKind kind, RelPtr query, bound::Statement& statement,
                      SubqueryPlan::Grouped& grouped) {
  const bound::Usage usage = usage_of(*query);
  const bool is_exists = kind == bound::SubqueryKind::kExists;
  if (is_exists) {
    Conditions own;
    const RelPtr rows = lift_conditions(query, own);
    if (!rows || own.empty()) {
      return nullptr;
    }
    const RelPtr filtered = make_rel(bound::Filter{rows, conjunction(std::move(own))});
    query = make_rel(bound::Aggregate{filtered, {}, {}});
  } else if (usage.has_subquery) {
    return nullptr;
  }
  query = group_by_outer_values(query, usage.free(), statement, grouped);
  const auto is_usable = [&](const ExprPtr& operand) {
    return is_exists ? !usage_of(*operand).has_subquery : cannot_fail(*operand);
  };
  return std::ranges::all_of(grouped.operands, is_usable) ? query : nullptr;
}

}  // namespace

// `share` is how much of the node's work will be done, which is less than all of it under a LIMIT.
void Planner::plan_subqueries(const Node& node, double share) {
  double rows = node.inputs.empty() ? node.estimate.rows : node.input().estimate.rows;
  if (const auto* scan = node.as<TableScan>(); scan != nullptr && has_subquery(node)) {
    rows = estimator_.scanned_entries(*scan);
  }
  for_each_subquery(node, [&](const Expr& expr) { plan_subquery(expr, rows * share); });
  for (const NodePtr& input : node.inputs) {
    const Estimate& below = input->estimate;
    const double read = node.as<Limit>() != nullptr ? std::min(1.0, node.estimate.rows / below.rows)
                        : 2 * node.estimate.startup > node.estimate.total ? 1
                                                                          : share;
    plan_subqueries(*input, read);
  }
}

// An EXISTS that reads the enclosing row only in equalities is an IN over a query that runs once.
std::optional<SubqueryPlan> Planner::hash_exists(const RelPtr& query, const ColumnSet& outer) {
  Conditions own;
  const RelPtr rows = lift_conditions(query, own);
  if (!rows || !free_columns(*rows).empty()) {
    return std::nullopt;
  }
  const ColumnSet inner = usage_of(*rows).defined;
  const auto may_fail = [&](const ExprPtr& each) { return !takes_any_row(each, inner); };
  // Where grouping is no way out, it is hashed all the same, as in PostgreSQL.
  if (SubqueryPlan::Grouped unused;
      std::ranges::any_of(own, may_fail) &&
      group_subquery(bound::SubqueryKind::kExists, query, statement(), unused)) {
    return std::nullopt;
  }
  const ExprPtr test = conjunction(
      take_if(own, [&](const bound::Usage& usage) { return usage.read.overlaps(outer); }));
  if (!test || usage_of(*test).has_subquery) {
    return std::nullopt;
  }
  const ColumnSet needed = free_columns(*test) - outer;
  SubqueryPlan planned{.exists_test = test, .keys = split_equalities(test, needed).keys};
  if (planned.keys.empty()) {
    return std::nullopt;
  }
  const RelPtr filtered =
      plan_.rewritten.emplace_back(make_rel(bound::Filter{rows, conjunction(std::move(own))}));
  planned.root =
      make_node(passing(Materialize{}, plan_tree(filtered, needed, kAllRows), cost::kHashInsert));
  return planned;
}

NodePtr Planner::plan_single_run(const Expr& expr) {
  const auto& subquery = *expr.as<bound::Subquery>();
  return plan_tree(subquery.query, columns_wanted(expr, usage_of(*subquery.query)),
                   goal_of(subquery));
}

double Planner::subquery_cost(const Expr& expr, double rows) {
  double total = 0;
  const auto* subquery = expr.as<bound::Subquery>();
  if (subquery != nullptr && !free_columns(*subquery->query).empty()) {
    if (!subquery_costs_.contains(subquery->query)) {
      const double each = cost_of(*plan_single_run(expr), Request{.goal = goal_of(*subquery)});
      subquery_costs_.emplace(subquery->query, cost::kRestart + each);
    }
    total = rows * subquery_costs_.at(subquery->query);
    if (subquery->kind == bound::SubqueryKind::kScalar && rows > 1 && total >= kWorthGrouping) {
      if (!grouped_costs_.contains(subquery->query)) {
        SubqueryPlan::Grouped unused;
        const NodePtr all = plan_all_groups(*subquery, unused);
        grouped_costs_.emplace(subquery->query, all ? cost_of_grouping(*all) : kAllRows);
      }
      total = std::min(total, 2 * grouped_costs_.at(subquery->query));
    }
  }
  for (const ExprPtr& arg : expr.args) {
    total += subquery_cost(*arg, rows);
  }
  return total;
}

// Null if one run cannot give the answers for all outer rows.
NodePtr Planner::plan_all_groups(const bound::Subquery& subquery, SubqueryPlan::Grouped& grouped) {
  const RelPtr query = group_subquery(subquery.kind, subquery.query, statement(), grouped);
  ColumnSet needed(grouped.keys);
  if (subquery.kind != bound::SubqueryKind::kExists) {
    needed.add(subquery.result);
  }
  if (!query || !free_columns(*query).empty() || !usage_of(*query).defined.contains(needed)) {
    return nullptr;
  }
  grouped.query = query.get();
  return plan_tree(plan_.rewritten.emplace_back(query), needed, kAllRows);
}

// The run changes over once its single runs have cost as much as this would, so it spends at most
// about twice what the better way takes, whatever was estimated.
std::optional<SubqueryPlan::Grouped> Planner::plan_grouped(const bound::Subquery& subquery,
                                                           const SubqueryPlan& single,
                                                           double uses) {
  const double each = cost::kRestart + single.root->estimate.total;
  SubqueryPlan::Grouped grouped;
  const NodePtr root = each * std::max(uses, kLeastUses) < kWorthGrouping
                           ? nullptr
                           : plan_all_groups(subquery, grouped);
  if (!root) {
    return std::nullopt;
  }
  grouped.after_runs = cost_of_grouping(*root) / each;
  plan_.subqueries.emplace(grouped.query, SubqueryPlan{.root = root});
  plan_subqueries(*root, 1);
  return grouped;
}

void Planner::plan_subquery(const Expr& expr, double uses) {
  using enum bound::SubqueryKind;
  const auto& subquery = *expr.as<bound::Subquery>();
  if (plan_.subqueries.contains(subquery.query.get())) {
    return;
  }
  bound::Usage usage = usage_of(*subquery.query);
  const ColumnSet needed = columns_wanted(expr, usage);
  usage.read.add(needed);
  const double goal = goal_of(subquery);
  SubqueryPlan planned{.root = plan_single_run(expr), .outer_references = usage.free().list()};
  usage.is_volatile &= !planned.outer_references.empty();
  planned.repeatable = !is_unrepeatable(usage);
  if (subquery.kind == kAny && planned.repeatable && planned.outer_references.empty()) {
    planned.keys = split_equalities(expr.args[0], needed).keys;
    const bool is_lazy = planned.keys.empty() && (usage_of(*subquery.query).is_volatile ||
                                                  volatile_ctes_.are_read_by(*subquery.query));
    planned.root = make_node(passing(Materialize{is_lazy}, planned.root));
  } else if (subquery.kind == kExists && planned.repeatable && !planned.outer_references.empty()) {
    // A scan that finds no row reads them all.
    const Estimate& once = planned.root->estimate;
    const double each = cost::kRestart + std::max(cost_of(*planned.root, Request{.goal = goal}),
                                                  once.rows < kLeastUses ? once.total : 0);
    std::optional<SubqueryPlan> hashed = hash_exists(subquery.query, usage.free());
    if (hashed && hashed->root->estimate.total < each * std::max(uses, kLeastUses)) {
      planned = std::move(*hashed);
    } else if (!hashed) {  // Grouping can go back to single runs if a condition fails.
      planned.grouped = plan_grouped(subquery, planned, uses);
    }
  } else if (subquery.kind == kScalar && planned.repeatable && !planned.outer_references.empty()) {
    planned.grouped = plan_grouped(subquery, planned, uses);
  }
  planned.number = ++subqueries_numbered_;
  const NodePtr root = planned.root;
  plan_.rewritten.push_back(subquery.query);
  plan_.subqueries.emplace(subquery.query.get(), std::move(planned));
  plan_subqueries(*root, std::min(1.0, goal / root->estimate.rows));
}

}  // namespace baton::sql::plan
