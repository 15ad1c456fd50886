// Values too large for their row lie in the table's side tree, and the row's cell holds a pointer.
// Only this file's code and side_entry.h's know what such a cell's bytes mean, or read and write
// that tree's entries.
//
//   cell:   the value's number, then its length
//   key:    the value's number, then a chunk number
//   value:  a chunk of the value's blocks, each a length and up to 64 KiB compressed with LZ4
//
// Chunks are ordinary versioned entries that are never updated, so a view that sees a row sees its
// chunks, and an update of another column copies only the pointer.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/arena.h"
#include "catalog/side_entry.h"
#include "txn/transaction.h"
#include "txn/view.h"

namespace baton::catalog {

// What a large value leaves in its row.
inline constexpr std::size_t kLargeCellBytes = 12;

// Whether a row of the table may decode to far more than its stored size. An estimate, for choosing
// how many rows to decode at once.
bool may_have_large_values(const txn::View& view, const Table& table);

// Values are quickest to read in the order of this number, which a pointer has.
std::uint64_t place_of_large_value(std::string_view cell);
// Of the value that a pointer stands for.
std::size_t length_of_large_value(std::string_view cell);

// Where a row's large values and side entry are read from.
class LargeValueSource {
 public:
  // For a row that the view sees.
  LargeValueSource(const txn::View& view) : view_(&view) {}
  // The same, for rows that come in the order of a scan.
  LargeValueSource(SideScan& scan) : view_(&scan.view()), scan_(&scan) {}
  // For a row that the transaction has locked, which may be newer than its view. It serves only
  // until the transaction changes that row: after that it would give the new side entry.
  LargeValueSource(txn::Transaction& transaction) : transaction_(&transaction) {}
  // For a row that is to be changed on that basis.
  LargeValueSource(txn::Basis basis, const txn::View& view, txn::Transaction& transaction)
      : view_(basis == txn::Basis::kView ? &view : nullptr), transaction_(&transaction) {}

  // Null unless the rows come in the order of a scan.
  SideScan* scan() const { return scan_; }
  // The value that a pointer stands for, in the arena. Throws XX001 if the side tree lacks it.
  std::string_view read(TreeId tree, std::string_view cell, Arena& arena) const;
  // The values of the side entries of rows that have one, in the arena. They throw XX001 too.
  std::string_view read_side(TreeId tree, std::string_view row_key, Arena& arena) const;
  // This one replaces each row's key with that value, and overlaps their misses.
  void read_sides(TreeId tree, std::span<std::string_view> keys, Arena& arena) const;

 private:
  const txn::View* view_ = nullptr;
  SideScan* scan_ = nullptr;
  txn::Transaction* transaction_ = nullptr;
};

// What the write of one row has yet to change in the side tree.
class LargeValueChanges {
 public:
  bool empty() const { return !has_chunks() && !had_side_ && side_.empty(); }
  bool has_chunks() const { return !added_.empty() || !removed_.empty(); }
  void clear() {
    added_.clear();
    removed_.clear();
    had_side_ = is_key_unused_ = false;
    side_.clear();
  }

  // Gives the cell that stands for the bytes, which must last until write(). No other value of the
  // table may have had the number.
  std::string_view add(std::uint64_t number, std::string_view bytes, Arena& arena);
  // Notes that the row loses a pointer.
  void remove(std::string_view cell);
  // The bytes for which add() gave this cell. Nothing for one that the row had before.
  std::optional<std::string_view> find_added(std::string_view cell) const;

  // Notes that the row loses its side entry, unless side_entry() is filled in.
  void remove_side_entry() { had_side_ = true; }
  // Notes that the new row's key had not even a tombstone.
  void note_unused_key() { is_key_unused_ = true; }
  // Takes back remove_side_entry(), and the new entry.
  void keep_side_entry() {
    had_side_ = false;
    side_.clear();
  }
  bool loses_side_entry() const { return had_side_; }
  // The value of the row's new side entry. Empty if it gets none, or keeps the one that it has.
  std::string& side_entry() { return side_; }
  std::string_view side_entry() const { return side_; }

  // The caller has locked the row, or is building its tree. A new or deleted row has only one key.
  void write_chunks(txn::Transaction& transaction, const txn::View& view, TreeId tree) const;
  void write_side_entry(txn::Transaction& transaction, const txn::View& view, TreeId tree,
                        std::string_view old_key, std::string_view new_key) const;

 private:
  struct Added {
    std::uint64_t number;
    std::string_view bytes;
  };

  std::vector<Added> added_;
  std::vector<std::uint64_t> removed_;
  bool had_side_ = false;
  bool is_key_unused_ = false;
  std::string side_;
};

}  // namespace baton::catalog
