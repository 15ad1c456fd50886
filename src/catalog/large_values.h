// Values too large for their row lie in the table's side tree, and the row holds a pointer.
//
//   key:    the value's number, then a chunk number
//   value:  a chunk of the value's blocks, each a length and up to 64 KiB compressed with LZ4
//
// Chunks are ordinary versioned entries that are never updated, so a view that sees a row sees its
// chunks, and an update of another column copies only the pointer.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/arena.h"
#include "txn/transaction.h"
#include "txn/view.h"

namespace baton::catalog {

struct LargePointer {
  static constexpr std::size_t kBytes = 12;

  static LargePointer decode(std::string_view stored);
  std::string_view encode(Arena& arena) const;

  std::uint64_t number;
  std::uint32_t length;
};

struct LargeValue {
  LargePointer pointer;
  std::string_view bytes;
};

void write_large_value(txn::Transaction& transaction, const txn::View& view, TreeId tree,
                       LargePointer pointer, std::string_view bytes);

// The caller has locked the row that holds the pointer.
void erase_large_value(txn::Transaction& transaction, const txn::View& view, TreeId tree,
                       LargePointer pointer);

// Where a row's large values are read from.
class LargeValueSource {
 public:
  // For a row that the view sees.
  LargeValueSource(const txn::View& view) : view_(&view) {}
  // For a row that the transaction has locked, which may be newer than its view.
  LargeValueSource(txn::Transaction& transaction) : transaction_(&transaction) {}

  std::string_view read(TreeId tree, LargePointer pointer, Arena& arena) const;

 private:
  const txn::View* view_ = nullptr;
  txn::Transaction* transaction_ = nullptr;
};

}  // namespace baton::catalog
