#include "sql/plan/plan.h"

#include <algorithm>
#include <utility>

#include "sql/plan/parallel.h"
#include "sql/plan/planner.h"
#include "sql/plan/side_effects.h"

namespace baton::sql::plan {

PlanPtr make_plan(bound::Statement statement, catalog::CatalogPtr catalog, const txn::View& view,
                  Statistics* statistics) {
  auto plan = std::make_shared<Plan>();
  plan->catalog = std::move(catalog);
  plan->statement = std::move(statement);
  Planner(*plan, view, statistics).plan_statement();
  plan->reveals = what_count_reveals(*plan);
  keep_calls_in_order(*plan);
  plan->is_large = is_worth_splitting(*plan);
  return plan;
}

bool is_outgrown(const Plan& plan, const txn::View& view) {
  constexpr double kTolerance = 4;
  constexpr double kSmallTableRows = 100;
  return std::ranges::any_of(plan.assumed_sizes, [&](const TableSize& assumed) {
    const double now = std::max(view.estimate_entries(assumed.tree, {}), kSmallTableRows);
    const double then = std::max(assumed.rows, kSmallTableRows);
    return now > then * kTolerance || then > now * kTolerance;
  });
}

}  // namespace baton::sql::plan
