// Taking expressions apart and putting them together.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "sql/bind/same_value.h"
#include "sql/bound/walk.h"

namespace baton::sql::plan {

using bound::ColumnId;
using bound::ColumnSet;
using bound::Expr;
using bound::ExprPtr;
using bound::NamedExpr;
using bound::RelPtr;
using bound::same_expression;
using bound::SortKey;

// All of them must be true.
using Conditions = std::vector<ExprPtr>;

// Splits at AND, also taking out what every branch of an OR has. A null `condition` adds nothing.
void add_conditions(const ExprPtr& condition, Conditions& out);
// Splits at each OR that has no more than so many branches.
Conditions branches_of(const ExprPtr& condition, std::size_t most = SIZE_MAX);
// Their AND, in the same order. Null for none.
ExprPtr conjunction(Conditions conditions);

ColumnSet columns_of(const Conditions& conditions);

// Removes from `conditions` those that `test` picks, and returns them.
Conditions take_if(Conditions& conditions, absl::FunctionRef<bool(const bound::Usage&)> test);

ExprPtr constant(types::Value value, types::Type type);
ExprPtr is_not_null(ExprPtr operand);

// Takes conditions out of the list, and returns them with columns replaced by their definitions. It
// leaves those in which that would repeat something volatile or large, or reach inside a subquery.
Conditions take_substituted(Conditions& conditions, std::span<const NamedExpr> definitions);

bool has_parameter(const Expr& expr);

// Whether `condition` cannot be true when all of `columns` are NULL.
bool rejects_nulls(const Expr& condition, const ColumnSet& columns);
bool rejects_nulls(const Conditions& conditions, const ColumnSet& columns);

// Whether the two types compare, hash and make keys alike.
bool same_ordering(types::Type left, types::Type right);

struct Comparison {
  Comparison mirrored() const;

  types::Comparison op;
  ExprPtr left;
  ExprPtr right;
};

std::optional<Comparison> as_comparison(const Expr& expr);

// From a = b among `links` and a = $1 among `known`, b = $1, for each b in `columns`.
Conditions implied_equalities(const Conditions& links, const Conditions& known,
                              const ColumnSet& columns);

// An equality whose right side reads `columns` and none of `others`, and whose left side reads none
// of `columns`. Neither is volatile.
std::optional<Comparison> as_equality(const Expr& expr, const ColumnSet& others,
                                      const ColumnSet& columns);

// The two sides of a test that is all such equalities. Both are empty for any other test.
struct Equalities {
  std::vector<ExprPtr> operands;
  std::vector<ExprPtr> keys;  // These read `columns`.
};
Equalities split_equalities(const ExprPtr& test, const ColumnSet& columns);

}  // namespace baton::sql::plan
