// A page server that is out of room cannot replay as far as the drop that would give it some. So it
// asks its peers which pages the log has freed since, and erases those ahead of their turn. They
// are holes (pages/holdings.h) until replay frees them here too.
//
// Invariant: it erases only a page that is free at a saved position which its own log has not
// passed. So nothing that anyone can still read loses a copy.
#pragma once

#include <optional>

#include "pages/page_source.h"
#include "txn/store.h"

namespace baton::paging {

// Returns the position by which replay fills the new holes, if there are any. Throws SqlError if no
// peer gives a map of free pages. For the thread that copies shards.
std::optional<Lsn> erase_freed_pages(txn::Store& store, pages::PageSource& peers);

}  // namespace baton::paging
