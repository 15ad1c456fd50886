#pragma once

#include <atomic>
#include <cstdint>

#include "log/log.h"
#include "pages/buffer_pool.h"
#include "tree/dead_ranges.h"
#include "tree/full_groups.h"
#include "tree/row_cache.h"
#include "tree/stripe_cache.h"
#include "tree/unseen_ranges.h"
#include "tree/version_store.h"

namespace baton::tree {

// Trees numbered from 1 up to this have their root pages set aside.
inline constexpr std::uint64_t kFixedTrees = 7;

// What all of a node's trees share. The functions of this layer take one as their first argument.
struct Forest {
  pages::BufferPool& pool;
  log::Log& log;
  VersionStore versions;
  DeadRanges dead_ranges;
  UnseenRanges unseen_ranges;
  RowCache rows{pool};
  StripeCache stripes{pool};
  FullGroups without_free_page;
  FullGroups without_free_run;
  // Splits, merges and root changes made or replayed since the node started.
  std::atomic<std::uint64_t> structure_changes = 0;
  // Descents that met a change to a parent and began again.
  std::atomic<std::uint64_t> descent_restarts = 0;
  // Times that a scan's last fence had moved by the time it went on.
  std::atomic<std::uint64_t> moved_fences = 0;
};

constexpr PageId root_of(TreeId tree) { return PageId{raw(tree)}; }

}  // namespace baton::tree
