// Rewrites a plan so that other replicas can take shares of its large aggregates. Each becomes
//
//   a final Aggregate, over a Spread, over the same Aggregate giving states
//
// and the scans that its rows stem from are marked, to be read a share at a time. Whatever those
// are joined with is read whole for each share.
#pragma once

#include "sql/plan/parallel.h"

namespace baton::sql::plan {

// In rough nanoseconds. No smaller step is spread, unless that is forced.
inline constexpr double kLeastSpreadWork = 1e8;

// Gives the plan's own root if nothing is worth it.
NodePtr spread_plan(const Plan& plan, const SplitOptions& options);

}  // namespace baton::sql::plan
