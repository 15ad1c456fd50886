// Decides which of a row's values are kept apart (side_entry.h). Any answer would be right, since
// readers obey the cell. So nothing of it is stored but a column's SET STORAGE.
//
// A value is **wide** if it has at least 64 bytes, and its column is in no key and not MAIN or
// PLAIN. A wide value of an EXTERNAL column always moves. The others move if wide values make half
// of the row, the row has another column outside its primary key, and the table exceeds 64 MB.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "catalog/row_layout.h"
#include "txn/store.h"

namespace baton::catalog {

class Manager;

// These let tests with small tables meet side entries on every path. BATON_DEBUG_SIDE=all keeps
// every value apart that can be, and =half those of about every other row. With =later writers keep
// none apart, and all are moved in the background within moments. Off, since each such value costs
// a second lookup (journal/side-tree.md).
enum class SideDebugging : std::uint8_t { kOff, kAll, kHalf, kLater };
SideDebugging side_debugging();

// A cheap guess for a row that has not been encoded. It has a value for each position.
bool may_get_side_entry(const Table& table, std::span<const types::Value> row);

// Not thread-safe.
class SideChoice {
 public:
  // False if no row of the table would give up a value now. It reads a few inner nodes.
  static bool is_worth_a_look(txn::Store& store, const Table& table);

  enum class Of : bool { kNewRows, kStoredRows };
  // `measured` is the table whose size counts: itself, or the one that it is a rewrite of. Both
  // must outlive this.
  SideChoice(const Table& table, const Table& measured, Of rows = Of::kNewRows);

  // Whether a value of that size may be wide, in any column or in this one.
  bool may_be_wide(std::size_t bytes) const { return bytes >= least_of_any_; }
  bool is_wide(ColumnPosition column, const Cell& cell) const {
    return !cell.large && cell.value.as_bytes().size() >= least_bytes_[column];
  }

  // The columns to move, until the next call. There is a cell for each position, of which only the
  // layout's variable ones are read, and none is apart. They make a row of `row_bytes`.
  std::span<const ColumnPosition> choose(Manager& manager, txn::Store& store,
                                         const RowLayout& layout, std::string_view key,
                                         std::span<const Cell> cells, std::size_t row_bytes);

 private:
  bool is_large(Manager& manager, txn::Store& store, std::size_t row_bytes);

  const Table& table_;
  const Table& measured_;
  std::vector<std::uint32_t> least_bytes_;  // By position.
  std::size_t least_of_any_ = SIZE_MAX;
  std::size_t columns_outside_key_ = 0;
  bool is_large_ = false;
  std::int64_t bytes_until_asking_ = 0;
  std::vector<ColumnPosition> chosen_;
};

}  // namespace baton::catalog
