// Visiting bound trees, and finding out what they read.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "sql/bound/column_set.h"
#include "sql/bound/rel.h"

namespace baton::sql::bound {

template <typename... Lambdas>
struct Overloaded : Lambdas... {
  using Lambdas::operator()...;
};

// An operator's direct inputs and CTEs, but not the subqueries in its expressions.
void for_each_input(const Rel& rel, absl::FunctionRef<void(const RelPtr&)> visit);

// The operator over other inputs. It is copied only if one of them changes.
RelPtr map_inputs(const RelPtr& rel, absl::FunctionRef<RelPtr(const RelPtr&)> change);

// The operator with other expressions of its own. It is copied only if one of them changes.
// `change` is told whether the expression is a condition, for which NULL and false are alike.
RelPtr map_expressions(const RelPtr& rel,
                       absl::FunctionRef<ExprPtr(const ExprPtr&, bool is_condition)> change);

// A summary of a whole tree, subqueries included.
struct Usage {
  void add(const Expr& expr);
  void add(const Rel& rel);

  // The columns that it takes from outside itself.
  ColumnSet free() const { return read - defined; }

  ColumnSet read;
  ColumnSet defined;
  std::vector<CteId> cte_scans;  // One for each scan of a CTE that is defined outside it.
  bool has_subquery = false;
  // Running it twice may give two answers, or it locks or writes. A subquery with no outer
  // reference runs only once, so what is inside one does not count.
  bool is_volatile = false;
  bool modifies = false;
};

template <typename Tree>
Usage usage_of(const Tree& tree) {
  Usage usage;
  usage.add(tree);
  return usage;
}

template <typename Tree>
ColumnSet free_columns(const Tree& tree) {
  return usage_of(tree).free();
}

}  // namespace baton::sql::bound
