#include "sql/plan/plan.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "sql/plan/cost.h"
#include "sql/plan/late_values.h"
#include "sql/plan/parallel.h"
#include "sql/plan/planner.h"
#include "sql/plan/side_effects.h"
#include "sql/plan/simplify.h"
#include "sql/plan/unread_policies.h"
#include "sql/plan/view_calls.h"
#include "sql/plan/waiting_columns.h"
#include "txn/stripes.h"

namespace baton::sql::plan {

namespace {

// In rough nanoseconds: several times what planning takes.
constexpr double kWorthPlanningAgain = 1e6;

// A parameter in a filter may hide a key range, mislead the joins above, or let no row pass where a
// LIMIT makes the scan look cheap. An Either allows for its own range, and for nothing beside it.
bool may_read_far(const Node& node, double cost_above = 0) {
  constexpr double kFar = kWorthPlanningAgain / 4;
  const auto* filter = node.as<Filter>();
  const auto* scan = node.as<TableScan>();
  const ExprPtr test = filter != nullptr ? filter->condition
                       : scan != nullptr ? scan->filter
                                         : nullptr;
  if (test && std::max(cost_above, node.estimate.total) > kFar && has_parameter(*test)) {
    return true;
  }
  cost_above = cost_above > 0 ? cost_above : node.estimate.total;
  return (node.as<Either>() == nullptr ||
          (Either::range_of(node).as<TableScan>()->filter && cost_above > kFar)) &&
         std::ranges::any_of(
             node.inputs, [&](const NodePtr& input) { return may_read_far(*input, cost_above); });
}

// Inlined CTEs nest in the planner's stack, so a chain that is too long for it is cut into runs.
// The rows at each run's end are kept, as if it were MATERIALIZED.
void plan_within_stack(Plan& plan, const txn::View& view) {
  for (const std::size_t most_links : {SIZE_MAX, std::size_t{24}, std::size_t{0}}) {
    try {
      return Planner(plan, view, most_links).plan_statement();
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kStatementTooComplex || most_links == 0) {
        throw;
      }
    }
    plan.subqueries.clear();
    plan.written_tables.clear();
    plan.target_tables.clear();
  }
}

std::shared_ptr<Plan> start_again(const PlanPtr& generic) {
  auto plan = std::make_shared<Plan>();
  plan->catalog = generic->catalog;
  static_cast<bound::StatementParts&>(plan->statement) = generic->statement;
  plan->generic = generic;
  return plan;
}

PlanPtr finish_plan(std::shared_ptr<Plan> plan, std::span<const types::Value> parameters,
                    const txn::View& view) {
  plan->statement.root =
      simplify(plan->statement.root, plan->catalog->functions(), plan->statement.arena, parameters);
  if (!plan->generic) {
    plan->statement.root = read_values_late(*plan, view);
  }
  plan_within_stack(*plan, view);
  list_routines_of_views(*plan);
  forget_unread_policies(*plan);
  plan->waiting_columns =
      plan->generic ? plan->generic->waiting_columns : find_waiting_columns(*plan);
  plan->reveals = what_count_reveals(*plan);
  allow_for_side_effects(*plan);
  plan->is_large = is_worth_splitting(*plan);
  const auto is_costly = [](const NodePtr& root) {
    return root->estimate.total > kWorthPlanningAgain || may_read_far(*root);
  };
  if (plan->use_of_values == UseOfValues::kNone && !plan->generic &&
      !plan->statement.parameters.empty() &&
      (is_costly(plan->root) ||
       std::ranges::any_of(plan->subqueries,
                           [&](const auto& entry) { return is_costly(entry.second.root); })) &&
      !plan->assumed_sizes.empty()) {
    plan->use_of_values = UseOfValues::kMayHelp;
  }
  return plan;
}

}  // namespace

PlanPtr make_plan(bound::Statement statement, catalog::CatalogPtr catalog, const txn::View& view,
                  Statistics* statistics) {
  auto plan = std::make_shared<Plan>();
  plan->catalog = std::move(catalog);
  plan->statement = std::move(statement);
  plan->statistics = statistics;
  return finish_plan(std::move(plan), {}, view);
}

PlanPtr plan_blindly(const PlanPtr& generic, const txn::View& view) {
  const std::shared_ptr<Plan> plan = start_again(generic);
  plan->is_blind = true;
  return finish_plan(plan, {}, view);
}

PlanPtr plan_for_values(const PlanPtr& generic, std::span<const types::Value> parameters,
                        const txn::View& view) {
  std::shared_ptr<Plan> plan = start_again(generic);
  plan->statistics = generic->statistics;
  return finish_plan(std::move(plan), parameters, view);
}

bool is_like_generic(const Plan& plan) {
  return plan.subqueries.size() == plan.generic->subqueries.size() &&
         have_same_steps(*plan.root, *plan.generic->root) &&
         std::ranges::all_of(plan.subqueries, [&](const auto& special) {
           return std::ranges::any_of(plan.generic->subqueries, [&](const auto& generic) {
             return special.second.number == generic.second.number &&
                    have_same_steps(*special.second.root, *generic.second.root);
           });
         });
}

bool is_outgrown(const Plan& plan, const txn::View& view) {
  constexpr double kTolerance = 4;
  constexpr double kSmallTableRows = 100;
  return std::ranges::any_of(plan.assumed_sizes, [&](const TableSize& assumed) {
    const double now = std::max(view.of(assumed.tree).estimate_entries(), kSmallTableRows);
    const double then = std::max(assumed.rows, kSmallTableRows);
    return now > then * kTolerance || then > now * kTolerance ||
           (assumed.steady_share && plan.root->estimate.total > cost::kWorthASecondLook &&
            std::abs(txn::Stripes(view.of(assumed.tree)).steady_share(now) -
                     *assumed.steady_share) > 0.3);
  });
}

}  // namespace baton::sql::plan
