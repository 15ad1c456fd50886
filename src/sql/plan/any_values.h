#pragma once

#include "sql/plan/plan.h"

namespace baton::sql::plan {

// Whether no values of its parameters could call for a much better plan. That is so if it looks up
// whole keys, and reads at most one range, of which it turns no row away.
bool suits_any_values(const Plan& plan);

}  // namespace baton::sql::plan
