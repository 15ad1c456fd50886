// Rollback restores entries from the version store by ordinary logged changes. Undoing a change
// twice does nothing the second time, so a rollback that a crash cut short is simply run again.
#pragma once

#include "tree/forest.h"

namespace baton::txn {

// Undoes, newest first, the changes of `writer` whose versions lie in one page after `kept`.
void undo_page(tree::Forest& forest, TxnId writer, tree::VersionPageNumber page,
               tree::VersionAddress kept = {});

}  // namespace baton::txn
