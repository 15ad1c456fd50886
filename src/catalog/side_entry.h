// Wide values that are kept apart from their row, so that a leaf of rows holds only what most
// statements read. They lie in the table's side tree, after its large values (large_values.h).
//
//   cell:   marked as large, and with no bytes
//   key:    0xFF, then the row's key
//   value:  for each of the row's values that are apart: twice its column's position, plus one if
//           it is the last; its length, unless it is the last; and its stored bytes
//
// Invariant: a view that sees such a cell sees the entry that goes with it. The entry changes only
// after its row, in the same statement, so the row's stamp is the only lock. Readers obey the cell,
// never a column's setting. An entry with no cell means nothing, and a writer overwrites it.
//
// A **joined** row is a stored row with its side entry's value after it. It is never stored.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/arena.h"
#include "base/error.h"
#include "catalog/row_layout.h"
#include "txn/scan.h"
#include "txn/transaction.h"

namespace baton::catalog {

// Every side entry's key starts with this, and no large value's does.
inline constexpr std::string_view kSideKeyPrefix = "\xFF";

// The way to read a side tree, large values included. What is there changes only with its row, or
// by a move, so no serializable writer conflicts over it.
inline txn::TreeView side_tree_in(const txn::View& view, TreeId tree) {
  return view.of(tree).for_use(txn::ReadUse::kOfReadRow);
}

inline Cell cell_apart() { return {types::Value::of_bytes(""), true}; }
inline bool is_apart(const Cell& cell) { return cell.large && cell.value.as_bytes().empty(); }

// Whether a stored row in that layout has a cell that is apart.
bool has_side_entry(const RowLayout& layout, std::string_view row);
// Where the stored row ends, in a joined one.
std::size_t stored_bytes_of(const RowLayout& layout, std::string_view joined);

// Whether a row's key leaves room for the prefix.
inline bool fits_side_key(std::string_view row_key) {
  return kSideKeyPrefix.size() + row_key.size() <= txn::kMaxKeyBytes;
}
std::string side_key(std::string_view row_key);
std::string_view side_key(std::string_view row_key, Arena& arena);

// The most that an entry takes for a value, besides its bytes.
inline constexpr std::size_t kSideValueOverhead = 4;
// Moves the values of the `chosen` columns out of `cells` and into `entry`, which it overwrites.
void move_apart(std::span<const ColumnPosition> chosen, std::span<Cell> cells, std::string& entry);
// The XX001 for a cell whose entry is not there.
SqlError missing_side_entry();
// A column's stored bytes, within the entry's value. Throws XX001 if they are not there.
inline std::string_view side_value(std::string_view entry, ColumnPosition column) {
  for (ByteReader in(entry); !in.done();) {
    const std::uint64_t tag = in.varint();
    const std::string_view bytes = tag % 2 != 0 ? in.rest() : in.sized();
    if (tag / 2 == column) {
      return bytes;
    }
  }
  throw missing_side_entry();
}
// The stored row as it would be with the entry's values in it. It may be too large to store.
std::string with_values_inline(const RowLayout& layout, std::string_view row,
                               std::string_view entry);

// Reads the joined row with that key, or returns false. Two rows with the same stored bytes are
// equal only if these are the same too.
bool read_joined(const txn::View& view, const Table& table, std::string_view key,
                 std::string& joined);

// Finds the side entries of rows that a scan gives, by a second scan that keeps pace with it. That
// starts only when an entry is first asked for. Not thread-safe.
class SideScan {
 public:
  // The view must outlive it and stay where it is.
  SideScan(const txn::View& view, const Table& table, txn::Direction direction)
      : SideScan(view, table.large_value_tree, direction, kSideKeyPrefix) {}

  const txn::View& view() const { return view_; }
  // Says that the next keys lie in this range of the rows' keys. At first they may be any.
  void restart(const txn::KeyRange& rows);
  // The entry's value, until the next call. Keys are cheap in the scan's order, but any will do.
  std::optional<std::string_view> find(std::string_view row_key) {
    return is_placed_ && is_next(row_key) ? take_next() : search(row_key);
  }

  // For the chunks of a large value, if its number follows the last one's, as after a load. Its
  // find() takes a chunk's key. Null if lookups are likely to be cheaper.
  SideScan* for_chunks_of(std::uint64_t number);

 private:
  SideScan(const txn::View& view, TreeId tree, txn::Direction direction, std::string_view prefix)
      : view_(view), tree_(tree), direction_(direction), prefix_(prefix) {}

  bool is_next(std::string_view row_key) const {
    using Number = std::uint64_t;  // The usual key, for which a library call would cost most.
    if (ahead_.empty() || ahead_.front().key.size() != prefix_.size() + row_key.size()) {
      return false;
    }
    const char* const key = ahead_.front().key.data() + prefix_.size();
    return row_key.size() == sizeof(Number) ? load<Number>(key) == load<Number>(row_key.data())
                                            : std::string_view(key, row_key.size()) == row_key;
  }
  std::string_view take_next() { return std::exchange(ahead_, ahead_.subspan(1)).front().value; }
  std::optional<std::string_view> search(std::string_view row_key);
  void seek(std::string_view row_key);
  bool is_before(const txn::Entry& entry, std::string_view row_key) const;

  const txn::View& view_;
  const TreeId tree_;
  const txn::Direction direction_;
  const std::string_view prefix_;
  std::optional<std::string> end_;  // The row's key that the range ends at, in its direction.
  std::optional<txn::Scan> scan_;
  bool is_placed_ = false;
  std::span<const txn::Entry> ahead_;
  std::unique_ptr<SideScan> chunks_;
  std::uint64_t last_scanned_ = 0;  // The numbers of large values.
  std::uint64_t last_asked_ = 0;
  int in_a_row_ = 0;
};

// Gathers the side entries of new rows, to write them a leaf at a time.
class SideInserts {
 public:
  explicit SideInserts(const Table& table) : table_(table), layouts_(table) {}

  // Copies a joined row's side entry, if it has one, and gives the stored row. Keys should rise.
  txn::Entry take(const txn::Entry& joined);
  std::size_t held_bytes() const { return bytes_.reserved_bytes(); }
  // The rows have been written, or their tree is being built.
  void write(txn::Transaction& transaction, const txn::View& view);
  void clear();

 private:
  const Table& table_;
  RowLayouts layouts_;
  Arena bytes_;
  std::vector<txn::Entry> entries_;
};

}  // namespace baton::catalog
