// Tests a scan's filter on its entries. It decodes all of the filter's columns at once, until it
// meets a value in the side tree. From then on it tests a few conditions at a time, so that such a
// value is read only for rows that the earlier ones have passed, and not at all for IS NULL.
#pragma once

#include <memory>
#include <vector>

#include "sql/exec/evaluator.h"
#include "sql/exec/table_access.h"

namespace baton::sql::exec {

class EntryFilter {
 public:
  using Entries = std::span<const txn::Entry>;

  // The scan must have a filter.
  EntryFilter(const plan::TableScan& scan, State& state);

  // The entries that pass, until the next call.
  Entries apply(Entries entries, Arena& arena);
  // Those of a run's first rows that pass.
  std::span<const RowIndex> select(tree::ColumnRun& run, std::size_t rows, Arena& arena);

  // As EntryDecoder's.
  bool add_wanted(tree::Wanted& wanted) const { return whole_.decoder.add_wanted(wanted); }
  void follow(const txn::KeyRange& range);
  void stop_following();

  std::size_t capacity() const { return capacity_; }

 private:
  struct Test {
    Test(const plan::TableScan& scan, const ExprPtr& tested, State& state);

    ExprPtr expression;
    EntryDecoder decoder;
    Columns columns;
    EvaluatorPtr condition;
    Buffer<txn::Entry> passed;
  };

  Entries apply(Test& test, Entries entries, std::size_t scanned, Arena& arena);
  void add_steps();

  const plan::TableScan& scan_;
  State& state_;
  Test whole_;
  std::vector<std::unique_ptr<Test>> steps_;
  bool is_following_ = false;
  std::size_t capacity_ = 0;
};

}  // namespace baton::sql::exec
