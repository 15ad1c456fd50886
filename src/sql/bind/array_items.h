// The items of an ARRAY[...], whether a cast was applied to each of them or to the whole.
#pragma once

#include <optional>
#include <vector>

#include "sql/bound/expr.h"

namespace baton::sql::bound {

// With any casts of the whole moved to each. Nothing unless it is an ARRAY[...] of one dimension.
std::optional<std::vector<ExprPtr>> array_items(const Expr& expr);

}  // namespace baton::sql::bound
