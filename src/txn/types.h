// The small vocabulary that callers of this layer share.
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include "base/error.h"
#include "base/ids.h"
#include "tree/node.h"

namespace baton::txn {

// Keys are compared as unsigned bytes. Larger data is split over several entries by the caller.
using tree::kMaxKeyBytes;
using tree::kMaxValueBytes;
using tree::kValuePieceBytes;

// The trees that exist from the start.
inline constexpr TreeId kCatalogTree{1};
inline constexpr TreeId kCounterTree{2};  // Unversioned: see Transaction::write_counter.

// These and those above are a session's own (private_trees.h).
inline constexpr TreeId kFirstPrivateTree{std::uint64_t{1} << 63 | 1};
constexpr bool is_private(TreeId tree) { return tree >= kFirstPrivateTree; }

// The tables that only one session knows have these numbers, and take no locks.
inline constexpr std::uint32_t kFirstPrivateTable = (1 << 30) - (1 << 27);
inline constexpr std::uint32_t kLastPrivateTable = (1 << 30) - 1;
constexpr bool is_private_table(std::uint64_t table) {
  return table >= kFirstPrivateTable && table <= kLastPrivateTable;
}

using tree::Entry;

struct KeyRange {
  std::string_view lower;                 // Included. Empty is before every key.
  std::optional<std::string_view> upper;  // Excluded.
};

enum class Direction : bool { kForward, kBackward };

enum class Isolation : bool { kReadCommitted, kRepeatableRead };

// What rests on a read, which decides how a serializable writer validates it (validator.h).
enum class ReadUse : std::uint8_t {
  kResult,
  kUnderLock,  // The reader holds or takes a lock that keeps its conclusion true, or fails.
  kSkipping,   // It is for SKIP LOCKED, so a row that is deleted might as well have been skipped.
  kEstimate,   // Nothing that a client may rely on.
  kOfReadRow,  // It belongs to a row that has been read, and changes only with that.
};

// What a writer knows of the entry under a key that it is about to write.
enum class Expect : std::uint8_t {
  kUnusedKey,  // No snapshot sees one, and no other writer can want it.
  kNone,       // There is probably none.
  kEntry,      // There probably is one.
};

enum class LockMode {
  // PostgreSQL's row lock modes, weakest first, with its conflicts.
  kKeyShare,
  kShare,
  kNoKeyUpdate,
  kUpdate,
  // Only for tables, which use the first four too. These are in no order.
  kTableWrite,
  kTableShareUpdate,
  kTableShare,
  kTableShareWrite,
};

enum class WaitPolicy { kWait, kNoWait, kSkipLocked };

// PostgreSQL's modes, in its order. Writers take kWrite, DDL takes kExclusive, and readers take
// none. Only LOCK TABLE takes the others.
enum class TableLock {
  kAccessShare,
  kRowShare,
  kWrite,
  kShareUpdate,
  kShare,
  kShareWrite,
  kExclusive,
  kAccessExclusive,
};

// Which version of an entry the caller based its change on.
enum class Basis : bool {
  kView,    // The one that its view sees. A newer one is reported, not overwritten.
  kNewest,  // Whichever is newest: for a row that the caller has locked, and its index entries.
};

// The outcome of locking or changing an entry. Under REPEATABLE READ, a newer version than the
// view's throws 40001 instead of kChanged, kMoved or kGone. But kKeyShare gets kChanged, and the
// caller decides whether the change matters. So may a Transaction::Recheck.
enum class Outcome {
  kDone,
  kChanged,       // Locked but not written. `newest` has its value: re-check, then use kNewest.
  kMoved,         // Its key was changed, to `newest`. Transaction::follow finds it.
  kGone,          // Deleted, or never there.
  kSelfModified,  // Basis::kView only: this statement or a later one already changed it.
  kBusy,          // Locked by another, under kNoWait or kSkipLocked.
};

inline SqlError concurrent_change(std::string_view change) {
  return {sqlstate::kSerializationFailure, "could not serialize access due to concurrent {}",
          change};
}

// What a reply tells the client, which decides the unsaved commits that it must wait for.
enum class Reveals : bool {
  kExistence,  // Only whether entries exist, as the count of an insert or of an update by key does.
  kContents,   // Rows, errors, and any other count.
};

}  // namespace baton::txn
