// Which of the recent transactions were rolled back. Snapshots never need this: it is for a client
// whose commit got no reply.
//
// It is a ring of bitmaps among the counters, so it is logged, and the same on every node. A commit
// costs it nothing.
//
// Invariant: a transaction is marked before its abort record is appended, and only once the log
// rules out that its ID is given again. If a damaged page prevents that, the record says so, and no
// ID up to that one counts as committed any more.
#pragma once

#include "txn/snapshot.h"

namespace baton::txn {

struct Core;

inline constexpr std::uint64_t kIdsInBlock = 512;     // Of the ring.
inline constexpr std::uint64_t kIdsInRing = 1 << 26;  // They take at most 12 MB.

// By a release before 0.4.0.
inline constexpr TxnId kHighestSkippedId{(std::uint64_t{1} << 62) - 1};

enum class Fate { kInProgress, kCommitted, kAborted, kUnknown };

// On the primary. Throws if a page is not to be had.
void mark_as_aborted(Core& core, TxnId id);
// On the primary: the marks are complete from `id` on, which is unfinished. Earlier transactions
// may have been rolled back by a release that made none.
void vouch_for_marks(Core& core, TxnId id);

Fate fate_of(Core& core, const Snapshot& snapshot, TxnId id);

}  // namespace baton::txn
