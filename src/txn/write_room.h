// The gate before each change to a tree. Every delay of a writer (runtime/delay.h) is decided here,
// before it takes any latch.
#pragma once

#include "base/ids.h"

namespace baton::txn {

struct Commit;
struct Core;

// Waits, interruptibly, while disks or replicas are behind. Throws SqlError (53100 or 53400) while
// writes are refused. `writer` is zero before a transaction's first change. Hold no latch.
void require_room(Core& core, TreeId tree, TxnId writer);

bool refuses_writes(const Core& core);

// Every session waits for a schema change's commit to be saved, so that is appended only where the
// log has a file already. If the log is slow to get there, other writers are held back until it
// has. Throws SqlError (53100) if no file can be made, and as CommitOrder::append_commit() does.
// Interruptible.
Lsn commit_schema_change(Core& core, const Commit& commit);

}  // namespace baton::txn
