// How a page server takes on shards while it goes on replaying.
//
// From the first step, replay makes every new page of those shards here. Each older page is
// borrowed like any other, which brings it level with replay, and is then kept.
#pragma once

#include <functional>

#include "pages/shards.h"
#include "txn/store.h"

namespace baton::paging {

// Returns once the shards are held, or with none of them kept if `give_up` says so. A tree's page
// that is damaged on every node within reach is left as a hole. Throws SqlError if any other is not
// to be had, and then holds the shards that missed none. The store must have recovered. Blocks.
void copy_shards(txn::Store& store, pages::ShardSet shards, const std::function<bool()>& give_up);

}  // namespace baton::paging
