// A buffer pool on its way from a Storage that has closed to the next one on the same folder, so
// that a deposed primary neither loses its cache nor redoes all work since its checkpoint.
//
// Its log may be cut anywhere after the saved position, so pages with later changes are dropped.
// Every other page is, in the pool or in the store, just as it was at that position. Replay still
// starts at the checkpoint, but up to there it touches only the dropped ones.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>

#include "pages/frames.h"

namespace baton::pages {

struct KeptPages {
  // Nothing else may be using the frames, and the store must have committed all that it was given.
  static KeptPages sift(std::shared_ptr<Frames> frames, Lsn saved);

  // Whether the page already has the record that ends at `position`.
  bool has(PageId page, Lsn position) const { return position <= saved && !dropped.contains(page); }

  std::shared_ptr<Frames> frames;  // Null if nothing is kept.
  Lsn saved{};
  absl::flat_hash_set<PageId> dropped;
  std::uint64_t dirty = 0;  // How many of the others are.
};

}  // namespace baton::pages
