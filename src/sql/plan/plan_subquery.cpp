// Plans the subqueries that stay inside expressions.
#include <algorithm>
#include <utility>

#include "sql/plan/cost.h"

namespace baton::sql::plan {
namespace {

// A hash table is built anyway if it costs no more than this many runs, since too low an estimate
// of their number would make the query quadratic.
constexpr double kLeastUses = 10;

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

void Planner::plan_subquery(const Expr& expr, double uses) {
  using enum bound::SubqueryKind;
  const auto& subquery = *expr.as<bound::Subquery>();
  if (plan_.subqueries.contains(subquery.query.get())) {
    return;
  }
  bound::Usage usage = usage_of(*subquery.query);
  ColumnSet needed;
  if (subquery.kind == kAny) {
    needed = free_columns(*expr.args[0]) & usage.defined;
  } else if (subquery.kind != kExists) {
    needed.add(subquery.result);
  }
  usage.read.add(needed);
  const double goal = subquery.kind == kExists ? 1 : kAllRows;
  SubqueryPlan planned{.root = plan_tree(subquery.query, needed, goal),
                       .outer_references = usage.free().list()};
  usage.is_volatile &= !planned.outer_references.empty();
  planned.repeatable = !is_unrepeatable(usage);
  if (subquery.kind == kAny && planned.repeatable && planned.outer_references.empty()) {
    planned.keys = split_equalities(expr.args[0], needed).keys;
    planned.root = make_node(passing(Materialize{}, planned.root));
  } else if (subquery.kind == kExists && planned.repeatable && !planned.outer_references.empty()) {
    // A scan that finds no row reads them all.
    const Estimate& once = planned.root->estimate;
    const double each = cost::kRestart + std::max(cost_of(*planned.root, Request{.goal = goal}),
                                                  once.rows < kLeastUses ? once.total : 0);
    std::optional<SubqueryPlan> hashed = hash_exists(subquery.query, usage.free());
    if (hashed && hashed->root->estimate.total < each * std::max(uses, kLeastUses)) {
      planned = std::move(*hashed);
    }
  }
  planned.number = plan_.subqueries.size() + 1;
  const NodePtr root = planned.root;
  plan_.rewritten.push_back(subquery.query);
  plan_.subqueries.emplace(subquery.query.get(), std::move(planned));
  plan_subqueries(*root, std::min(1.0, goal / root->estimate.rows));
}

}  // namespace baton::sql::plan
