#include "tree/place.h"

#include <algorithm>

#include "tree/descent.h"

namespace baton::tree {

unsigned place_of(Forest& forest, TreeId tree, std::string_view key, unsigned places) {
  constexpr int kFewestLeaves = 16;  // In a place, so that a small tree does not take many.
  double start = 0;
  double width = places;
  for (PageId id = root_of(tree); width > 1;) {
    const std::optional<pages::ReadGuard> page = forest.pool.read_if_cached(id);
    if (!page) {
      break;
    }
    const pages::RacyReads racy;
    const NodeView node(page->data());
    const int level = node.tree() == tree ? node.level() : 0;
    const int count = node.count();
    const int slot = Target{key}.slot_in(node);
    id = node.child(slot);
    if (level == 0 || !page->valid()) {
      break;
    }
    width /= count;
    if (level == 1) {
      start += width * (slot - slot % kFewestLeaves);
      break;
    }
    start += width * slot;
  }
  return std::min(static_cast<unsigned>(start), places - 1);
}

}  // namespace baton::tree
