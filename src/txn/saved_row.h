// What a statement would have met in place of the row that it has changed, had only saved commits
// been made. A row count may leave early only if that row gives the same (README.md).
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "txn/view.h"

namespace baton::txn {

struct SavedRow {
  enum class Kind {
    kSame,     // The row that it changed rests on no unsaved commit.
    kOlder,    // It would have met `value`, with `own_changes` made to that.
    kUnknown,  // There may have been no row, or the transaction's own changes were not noted for
               // it.
  };

  Kind kind = Kind::kUnknown;
  std::optional<View> view;  // It sees the saved commits, and so `value`.
  std::string value;
  TxnId writer{};  // Of `value`.
  // What the transaction's earlier statements would have made of it, in the caller's own form.
  std::string own_changes;
};

// The `own_changes` of a row, up to and including that statement's.
struct OwnChanges {
  TxnId writer;
  std::uint32_t statement;
  TxnId saved_writer;  // They hold only while its version is the newest saved one.
  TreeId tree;
  std::string key;
  std::string changes;
};

}  // namespace baton::txn
