#include "tree/unseen_ranges.h"

#include <algorithm>
#include <mutex>

namespace baton::tree {
namespace {

constexpr std::size_t kMostRanges = 256;

}  // namespace

UnseenRanges::Range UnseenRanges::add(Range range) {
  const std::scoped_lock lock(mutex_);
  ranges_.remove_if([&](const Range& known) {
    if (known.tree != range.tree || known.snapshot != range.snapshot || known.upper < range.lower ||
        range.upper < known.lower) {
      return false;
    }
    range.lower = std::min(range.lower, known.lower);
    range.upper = std::max(range.upper, known.upper);
    return true;
  });
  ranges_.push_front(range);
  ranges_.resize(std::min(ranges_.size(), kMostRanges));
  return range;
}

}  // namespace baton::tree
