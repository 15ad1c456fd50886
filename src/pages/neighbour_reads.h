// Reads stored pages for a copy or a check, with one request for those that lie together in their
// file, and many at once for the rest. Blocks.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string_view>
#include <vector>

#include "pages/local_store.h"

namespace baton::pages {

struct StoredPage {
  PageId id;
  Extent extent;
  std::string_view bytes;
  std::string_view queue;

  // With its queue. Returns false if it is malformed.
  bool unpack(const PageFormat* format, char* out) const;
};

// Returns the pages that it passed over: those that are blank, have moved meanwhile, have a queue
// in files or do not read well. They are for LocalStore::read().
std::vector<PageId> read_neighbours(const LocalStore& store, std::span<const PageId> pages,
                                    absl::FunctionRef<void(const StoredPage&)> visit);

// How many threads a copy or a backup may give to that now, on a node with so many frames.
inline constexpr std::size_t kMostNeighbourReaders = 8;
std::size_t affordable_readers(std::size_t frames);

}  // namespace baton::pages
