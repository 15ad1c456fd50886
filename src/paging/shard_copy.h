// How a page server takes on shards while it goes on replaying.
//
// From the first step, replay makes every new page of those shards here. Each older page is
// borrowed like any other, which brings it level with replay, and is then kept.
#pragma once

#include <functional>

#include "pages/shards.h"
#include "txn/store.h"

namespace baton::paging {

// Returns once the shards are held, or with none of them kept if `give_up` says so. Throws SqlError
// if a page is not to be had, and then holds those that are whole. The store must have recovered.
// Blocks the thread.
void copy_shards(txn::Store& store, pages::ShardSet shards, const std::function<bool()>& give_up);

}  // namespace baton::paging
