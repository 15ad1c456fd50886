// A page server that takes on a shard copies only the pages that are in use. If that was after a
// backup's checkpoint, the backup lacks pages which its log changes and then frees. So a restore
// passes over changes to a page that is not there, until the log makes it afresh.
#pragma once

#include <atomic>
#include <optional>

#include "tree/page_map.h"

namespace baton::tree {

// For the whole process. Set it before the store opens.
inline std::atomic<bool> may_lack_freed_pages = false;

inline std::optional<pages::WriteGuard> unless_missing(std::optional<pages::WriteGuard> latched) {
  if (may_lack_freed_pages.load(std::memory_order_relaxed) && latched && latched->lsn() == Lsn{} &&
      !is_reserved(latched->id())) [[unlikely]] {
    latched.reset();
  }
  return latched;
}

}  // namespace baton::tree
