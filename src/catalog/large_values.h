// Values too large for their row lie in the table's side tree, and the row's cell holds a pointer.
// Only this file's code knows what such a cell's bytes mean, or reads and writes that tree's
// entries.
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
#include <string_view>
#include <vector>

#include "base/arena.h"
#include "txn/transaction.h"
#include "txn/view.h"

namespace baton::catalog {

struct Table;

// What a large value leaves in its row.
inline constexpr std::size_t kLargeCellBytes = 12;

// Whether a row of the table may decode to far more than its stored size. An estimate, for choosing
// how many rows to decode at once.
bool may_have_large_values(const txn::View& view, const Table& table);

// Where a row's large values are read from.
class LargeValueSource {
 public:
  // For a row that the view sees.
  LargeValueSource(const txn::View& view) : view_(&view) {}
  // For a row that the transaction has locked, which may be newer than its view. It serves only
  // until the transaction changes that row.
  LargeValueSource(txn::Transaction& transaction) : transaction_(&transaction) {}
  // For a row that is to be changed on that basis.
  LargeValueSource(txn::Basis basis, const txn::View& view, txn::Transaction& transaction)
      : view_(basis == txn::Basis::kView ? &view : nullptr), transaction_(&transaction) {}

  // The value that a large cell stands for, in the arena. Throws XX001 if the side tree lacks it.
  std::string_view read(TreeId tree, std::string_view cell, Arena& arena) const;

 private:
  const txn::View* view_ = nullptr;
  txn::Transaction* transaction_ = nullptr;
};

// What the write of one row has yet to change in the side tree.
class LargeValueChanges {
 public:
  bool empty() const { return added_.empty() && removed_.empty(); }
  void clear() {
    added_.clear();
    removed_.clear();
  }

  // Gives the cell that stands for the bytes, which must last until write(). No other value of the
  // table may have had the number.
  std::string_view add(std::uint64_t number, std::string_view bytes, Arena& arena);
  // Notes that the row loses a large cell.
  void remove(std::string_view cell);
  // The bytes for which add() gave this cell. Nothing for one that the row had before.
  std::optional<std::string_view> find_added(std::string_view cell) const;

  // The caller has locked the row, or is building its tree.
  void write(txn::Transaction& transaction, const txn::View& view, TreeId tree) const;

 private:
  struct Added {
    std::uint64_t number;
    std::string_view bytes;
  };

  std::vector<Added> added_;
  std::vector<std::uint64_t> removed_;
};

}  // namespace baton::catalog
