// The lengths of the queues of one run of neighbours (shards.h), and which of them to merge.
//
// A scan reads a run with one request only while its pages lie together, and a page that is written
// alone leaves them. So a run whose pages are all being changed is judged by their mean, and
// written whole. That writes hardly more pages, since each has then gathered many changes.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "pages/shards.h"

namespace baton::pages {

struct QueuedRun {
  // Whether it is merged whole. With little memory for queues, none is.
  bool is_even() const {
    constexpr std::size_t kBytesOfAFewChanges = 128;
    const auto changed =
        std::ranges::count_if(bytes, [](std::size_t own) { return own >= kBytesOfAFewChanges; });
    return changed >= kFewestEven && changed >= count_stored() - 2;
  }
  // What merging that page would free, for each page that is then written.
  std::size_t worth(PageId page) const {
    return is_even() ? mean() : bytes[raw(page) % kPagesInRun];
  }
  // The pages that are worth so much, which is at least one.
  absl::InlinedVector<PageId, kPagesInRun> pages_worth(std::size_t least_bytes) const {
    absl::InlinedVector<PageId, kPagesInRun> pages;
    const bool is_whole = is_even();
    const bool is_due = is_whole && mean() >= least_bytes;
    for (std::size_t each = 0; each < kPagesInRun; ++each) {
      if (is_whole ? is_due && is_stored[each] : bytes[each] >= least_bytes) {
        pages.push_back(PageId{raw(first) + each});
      }
    }
    return pages;
  }

  PageId first{};
  std::array<std::size_t, kPagesInRun> bytes{};
  std::array<bool, kPagesInRun> is_stored{};

 private:
  static constexpr std::ptrdiff_t kFewestEven = kPagesInRun / 2;

  std::ptrdiff_t count_stored() const { return std::ranges::count(is_stored, true); }
  std::size_t mean() const { return std::reduce(bytes.begin(), bytes.end()) / count_stored(); }
};

}  // namespace baton::pages
