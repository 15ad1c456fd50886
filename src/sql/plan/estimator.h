// Estimates how many rows a table has, a condition passes and a grouping makes, for one plan.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>

#include "sql/plan/node.h"
#include "sql/plan/range_sizes.h"
#include "sql/plan/statistics.h"

namespace baton::sql::plan {

// What is assumed with no better source.
inline constexpr double kDefaultDistinctValues = 200;
inline constexpr double kOpenRangeFraction = 1.0 / 3;
inline constexpr double kClosedRangeFraction = 0.005;
inline constexpr double kDefaultArrayLength = 10;
inline constexpr double kDefaultLimitRows = 100;

class Estimator {
 public:
  // `statistics` may be null. The sizes that it relies on are added to the plan's.
  Estimator(Plan& plan, const txn::View& view, Statistics* statistics)
      : plan_(plan), view_(view), statistics_(statistics) {}

  // What columns are, as the planner finds out.
  void note_table(const bound::Scan& scan);
  void note_copy(ColumnId column, const Expr& source);
  void note_distinct(ColumnId column, double values) { note(column, {.distinct = values}); }

  // For a copy of `source` among so many kept rows.
  void note_stored(ColumnId column, ColumnId source, double rows);
  // How many rows the scan's own filters leave.
  void note_filtered(const bound::Scan& scan, double rows);

  // The rows that meet `condition` have all passed `implied` already.
  void note_applied(const ExprPtr& condition, ExprPtr implied);

  // Never very few, since costs must allow for a table's growth while its plan is cached.
  double table_rows(const catalog::Table& table);
  // How many of those it has now, as a fraction.
  double share_present(const catalog::Table& table);
  // How many of them a scan can take from chunks of their columns, as a fraction.
  double steady_share(const catalog::Table& table);
  double rows_of_commonest(ColumnId column);
  // The entries that a scan's key conditions select, from the tree itself if their values are
  // known.
  double scanned_entries(const TableScan& scan);

  std::optional<double> measure_range(const TableScan& scan);
  // Of those entries, the fraction that TableScan::within leaves in a scan that skips.
  double share_within(const TableScan& scan);

  // How many times a scan searches its tree.
  double range_count(const TableScan& scan);

  // The fraction of rows that pass.
  double selectivity(const Expr& condition);
  double selectivity(const Conditions& conditions);

  // If both are one column of the same table: of all pairs of its rows, those that have its
  // commonest value on both sides. Otherwise zero.
  double fraction_sharing_commonest(const Expr& left, const Expr& right);

  // Of the rows in that order, those that come before every value of `other`.
  double fraction_before(const SortKey& key, ColumnId other);

  double group_count(std::span<const ColumnId> keys, double input_rows);

  // About what the expression's value will be, if it reads no column or parameter and is not NULL.
  std::optional<types::Value> preview(const Expr& expr);

 private:
  struct Facts {
    const catalog::Table* table = nullptr;
    catalog::ColumnPosition position = 0;
    std::optional<double> distinct;
    std::shared_ptr<const ColumnSample> sample;
    double most_values = std::numeric_limits<double>::infinity();
    ColumnId scan{};  // The same for the columns of one scan.
  };

  void note(ColumnId column, Facts facts);
  double remembered_selectivity(const ExprPtr& condition);
  double measured_rows(const catalog::Table& table);
  Facts* facts_of(const Expr& expr);
  const ColumnSample* sample_of(const Expr& expr);
  std::optional<double> distinct_values(const Expr& expr);
  std::optional<double> sampled_fraction(const Comparison& comparison);
  std::optional<double> values_joined_with(const Expr& key, const Expr& other);
  double comparison_fraction(const Comparison& comparison);
  double membership_fraction(const Expr& condition);
  std::optional<double> tried_fraction(const Expr& condition);
  std::optional<types::Argument> try_on_sample(const Expr& expr, const ColumnSample& sample,
                                               Arena& arena);
  double composite_correction(const Conditions& conditions);
  double plain_selectivity(const Expr& condition);
  double range_fraction(const Comparison& low, const Comparison& high);

  Plan& plan_;
  const txn::View& view_;
  Statistics* statistics_;
  absl::flat_hash_map<ColumnId, Facts> facts_;
  absl::flat_hash_map<ColumnId, double> filtered_rows_;  // By Facts::scan.
  absl::flat_hash_map<ExprPtr, Conditions> applied_;
  absl::flat_hash_map<ExprPtr, double> fractions_;  // Since anything was last noted.
  absl::flat_hash_map<std::pair<const types::Function*, std::vector<ExprPtr>>,
                      std::optional<double>>
      tried_;
  RangeSizes ranges_;
  Arena previews_;
};

}  // namespace baton::sql::plan
