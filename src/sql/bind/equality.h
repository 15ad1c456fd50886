// Whether two bound expressions are one, however they were spelled.
//
// Subqueries are compared operator by operator, apart from the ids of their own columns. As in
// PostgreSQL, they must also give the same names to their tables and results.
#pragma once

#include <algorithm>

#include "sql/bind/binder.h"

namespace baton::sql::binding {

// Then one evaluation can serve for both. A subquery with a volatile call equals only itself.
bool equal(const ExprPtr& left, const ExprPtr& right);
bool equal(const bound::OrderedExpr& left, const bound::OrderedExpr& right);
template <typename Item>
bool equal(const std::vector<Item>& left, const std::vector<Item>& right) {
  return std::ranges::equal(left, right, [](const Item& a, const Item& b) { return equal(a, b); });
}

// For a key of GROUP BY, ORDER BY or DISTINCT, which may be volatile. A subquery of one may read
// from `groups` a column that the other's reads from the rows.
bool is_same_key(const ExprPtr& left, const ExprPtr& right, const bound::Aggregate& groups);

}  // namespace baton::sql::binding
