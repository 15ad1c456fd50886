// Whether two bound expressions give the same value, which is how a statement finds its index.
//
// A definition comes back from a dump with its implied casts written out, IN as = ANY, and NOT
// BETWEEN as an OR (shown_expression.h). Invariant: that has the same value as what was written.
#pragma once

#include <optional>
#include <vector>

#include "sql/bound/expr.h"

namespace baton::sql::bound {

// Without the casts that only drop a modifier or a domain.
const Expr& unlabeled(const Expr& expr);

// Whether the call can see its arguments' domains, and the other's arguments have other ones.
bool tells_domains_apart(const Expr& call, const Expr& other);

// That an expression is true, or that it is false. Neither holds of a NULL.
struct Claim {
  ExprPtr expr;
  bool is_true = true;
};

// A claim as the AND or the OR of others.
struct ClaimParts {
  bool needs_all;
  std::vector<Claim> each;
};

// Nothing unless it is an AND, an OR, a NOT, or a comparison with a list whose items are known. The
// parts together are also NULL just when the whole is.
std::optional<ClaimParts> logical_parts(const Expr& expr, bool is_true);

// The comparison that is true just when this one is false.
types::Comparison opposite_of(types::Comparison op);

// It may miss that they do. Their types may differ in modifier and domain. Never true of a volatile
// call or a subquery.
bool same_expression(const Expr& left, const Expr& right);

// The same for a key of an index, whose calls count as immutable.
bool is_key_expression(const Expr& key, const Expr& other);

}  // namespace baton::sql::bound
