#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "catalog/column_set.h"
#include "catalog/row_reader.h"
#include "runtime/progress.h"
#include "txn/scan.h"

namespace baton::sql::ddl {

inline runtime::Progress::Phase pass_over(const txn::View& view, const catalog::Table& table,
                                          std::string_view name) {
  return {name, "rows", static_cast<std::uint64_t>(view.of(table.tree).estimate_entries()),
          table.oid};
}

// Walks a table's rows in key order. The view and the table must outlive it.
class RowCursor {
 public:
  // Rows have at least `width` positions, of which `columns` are read.
  RowCursor(const txn::View& view, const catalog::Table& table, catalog::Columns columns,
            const txn::KeyRange& range = {}, std::size_t width = 0)
      : scan_(view.of(table.tree), range, txn::Direction::kForward),
        sides_(view, table, txn::Direction::kForward),
        reader_(table, columns),
        row_(std::max(width, table.columns.size())) {
    sides_.restart(range);
  }

  void count_rows_in(runtime::Progress& progress) { progress_ = &progress; }

  // Says that nothing but decode() will look at values, and that the rows will not be changed. Call
  // it first, and do not move the cursor afterwards.
  void only_decode() {
    reader_.add_wanted(wanted_);
    scan_.want(wanted_);
    scan_.only_read();
  }

  // Once next() has been false, this may be started again.
  txn::Scan& scan() { return scan_; }

  // False at the end. Whatever came from the last row, or from the arena, is no longer valid.
  bool next() {
    if (++position_ >= entries_.size()) {
      entries_ = scan_.next(kBatchRows);
      position_ = 0;
      if (progress_ != nullptr) {
        progress_->add(entries_.size());
      }
    }
    if (arena_.reserved_bytes() > kArenaBytes) {
      arena_.reset();
    }
    return !entries_.empty();
  }

  const txn::Entry& entry() const { return entries_[position_]; }
  Arena& arena() { return arena_; }
  // Whether decode() reads more than the row and its large values, which never change.
  bool needs_side_entry() { return reader_.needs_side_entry(entry().value); }

  std::span<types::Value> decode() {
    reader_.read_row(entry(), sides_, arena_, row_);
    return row_;
  }

 private:
  static constexpr std::size_t kBatchRows = 256;
  static constexpr std::size_t kArenaBytes = 1 << 20;

  tree::Wanted wanted_;
  txn::Scan scan_;
  catalog::SideScan sides_;
  catalog::RowReader reader_;
  std::span<const txn::Entry> entries_;
  std::size_t position_ = 0;
  std::vector<types::Value> row_;
  Arena arena_;
  runtime::Progress* progress_ = nullptr;
};

}  // namespace baton::sql::ddl
