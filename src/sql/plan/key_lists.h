#pragma once

#include <vector>

#include "sql/plan/conditions.h"

namespace baton::sql::plan {

// Of an OR that counts as long.
inline constexpr std::size_t kLeastBranches = 9;

// If every branch of a long OR names values for one of these columns, a row has one of all those.
// Each list is false only where the OR is, and true wherever that is.
std::vector<Expr> implied_lists(const Conditions& branches, const ColumnSet& own);

}  // namespace baton::sql::plan
