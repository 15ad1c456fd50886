// What the planner knows of columns' values. A column is sampled when a plan first asks about it,
// and again once its table has changed size or the sample is old, so nothing has to be run to keep
// it fresh. Statistics choose between plans and never change an answer.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>
#include <span>
#include <tuple>
#include <vector>

#include "base/arena.h"
#include "base/clock.h"
#include "base/spin_lock.h"
#include "catalog/shape.h"
#include "txn/view.h"
#include "types/function.h"
#include "types/ordering.h"

namespace baton::sql::plan {

// Immutable.
class ColumnSample {
 public:
  // The column's type must have an ordering.
  ColumnSample(const catalog::Table& table, catalog::ColumnPosition column, double table_rows,
               const txn::View& view);

  bool is_empty() const { return rows_ == 0; }
  double distinct_values() const { return distinct_values_; }
  double null_fraction() const { return rows_ == 0 ? 0 : 1 - values_.size() / rows_; }
  // Of all rows, those for which `column op value` holds.
  double fraction(types::Comparison op, types::Value value) const;

  // Of all rows, those that have the value which the sample has most often, if that is twice or
  // more.
  double commonest_fraction() const { return commonest_ / std::max(rows_, 1.0); }
  std::span<const types::Value> values() const { return values_; }

  bool is_stale(double table_rows) const;

 private:
  void estimate_distinct();
  void measure_distinct(const catalog::Index& index, const txn::View& view);

  const types::Ordering& ordering_;
  const double table_rows_;
  const Deadline expires_;
  double rows_ = 0;
  double commonest_ = 0;
  Arena arena_;
  std::vector<types::Value> values_;  // Sorted, without NULLs.
  double distinct_values_ = 1;
};

// One for each node. Thread-safe.
class Statistics {
 public:
  // One caller at a time samples a column. The others do not wait: they get the old sample, or
  // null.
  std::shared_ptr<const ColumnSample> of(const catalog::Table& table,
                                         catalog::ColumnPosition column, double table_rows,
                                         const txn::View& view);

 private:
  using Key = std::tuple<catalog::Oid, TreeId, catalog::ColumnPosition, types::TypeId>;
  struct Entry {
    std::shared_ptr<const ColumnSample> sample;
    Deadline rests_until;
  };
  using Samples = absl::flat_hash_map<Key, Entry>;

  SpinLock lock_;
  Samples samples_ GUARDED_BY_LOCK(lock_);
};

}  // namespace baton::sql::plan
