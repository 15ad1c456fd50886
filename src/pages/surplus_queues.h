// A start with less memory than the stored queues take. Those that do not fit are loaded a few at a
// time, and written into their pages.
//
// Invariant: a slice's journal stays as it is until all of its queues are in memory or in pages. So
// a crash loses nothing, and the next start passes over the pages that were committed.
#pragma once

#include "pages/chunk_pool.h"
#include "pages/local_store.h"

namespace baton::pages {

// Leaves every slice loaded. The queue of a page that cannot be read stays in memory, and so do all
// the rest once the disk is full. Call before the store is shared.
void merge_surplus_queues(LocalStore& store, const ChunkPool& chunks);

}  // namespace baton::pages
