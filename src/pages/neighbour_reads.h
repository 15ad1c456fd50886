// Reads stored pages for a copy or a check, with one request for those that lie together in their
// file. Blocks.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "pages/local_store.h"

namespace baton::pages {

struct StoredPage {
  Extent extent;
  std::string bytes;
  std::string queue;
};

// Gives nothing for a page that has moved meanwhile, has a queue in files or does not read well.
// Those are for LocalStore::read().
std::vector<std::optional<StoredPage>> read_neighbours(const LocalStore& store,
                                                       std::span<const PageId> pages);

}  // namespace baton::pages
