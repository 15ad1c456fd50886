// Finds what a table's conditions say about one index's key.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "sql/plan/planner.h"

namespace baton::sql::plan {

// The values that the condition allows for the expression that `is_key` accepts, if it is an
// equality, IN or = ANY, and they read none of the columns in `own`.
std::optional<KeyMatch> match_values(const Expr& condition,
                                     absl::FunctionRef<bool(const Expr&)> is_key,
                                     const ColumnSet& own);

// The same for the table's ctid, from the first of the conditions that names any.
std::optional<KeyMatch> match_ctids(const bound::Scan& table, const Conditions& conditions);

class KeyMatcher {
 public:
  // `index` is one of the scanned table's.
  KeyMatcher(Planner& planner, const bound::Scan& table, const catalog::Index& index);

  // A scan that uses as many of `conditions` for its key as it can, and removes those. Nothing if
  // the index is partial and may lack rows that they select.
  // With `skips`, they must say nothing of the first part, and something of the second.
  std::optional<TableScan> match(Conditions& conditions, bool skips) const;

  // The direction in which the scan gives rows in this order, if either does.
  std::optional<txn::Direction> direction_for(const TableScan& scan, const Conditions& conditions,
                                              std::span<const SortKey> order) const;

  // Whether all of these columns can be read back from the index's keys.
  bool holds(std::span<const ColumnId> columns) const;
  bool is_part(const Expr& expr, std::size_t part) const;

 private:
  std::vector<const catalog::IndexPart*> sorting_parts() const;

  bool is_fixed(const Expr& expr) const;
  std::optional<Comparison> compare_part(const Expr& condition, std::size_t part) const;
  std::optional<KeyMatch> match_part(const Expr& condition, std::size_t part) const;
  std::optional<KeyMatch> match_alternatives(const Expr& condition, std::size_t part) const;
  std::shared_ptr<const TableScan> bounds_on_first_part(Conditions conditions) const;
  bool is_tighter(const Expr& bound, const Expr& other, bool low) const;
  ExprPtr tightest_bound(const Conditions& conditions, std::size_t part, bool low) const;
  ExprPtr implied_bound(const Expr& condition, std::size_t part, bool low) const;
  void match_bounds(Conditions& conditions, TableScan& scan) const;
  Conditions given_equal(const Conditions& conditions, std::size_t part, const Expr& value) const;
  void extend_bound(Conditions conditions, std::size_t part, bool low, KeyBound& edge) const;

  Planner& planner_;
  const bound::Scan& table_;
  const catalog::Index& index_;
  const ColumnSet own_;
  std::vector<ExprPtr> expressions_;  // By part. Null for a plain column.
};

}  // namespace baton::sql::plan
