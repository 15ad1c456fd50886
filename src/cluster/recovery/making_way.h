// Gathers the facts that fate.h asks for from a node's folder, and carries its verdict out. For the
// role runner's thread.
#pragma once

#include <span>

#include "cluster/recovery/fate.h"
#include "cluster/roles/store_keeper.h"

namespace baton::cluster {

// With this node's log, whether or not its folder opens. May read some segments.
Comparison compare_with_own_log(const StoreKeeper& keeper, std::span<const log::Mark> theirs);

DataFacts::Copy facts_for_copy(const StoreKeeper& keeper);

// Adds what the folder says of its rows and its room.
Verdict judge_data(const StoreKeeper& keeper, DataFacts facts);

// Closes the store for a copy that the verdict allows, and keeps what that says. Throws SqlError,
// or runtime::NetworkError if it is worth trying again. It has then erased nothing.
void make_way_for_copy(StoreKeeper& keeper, const Verdict& verdict);

}  // namespace baton::cluster
