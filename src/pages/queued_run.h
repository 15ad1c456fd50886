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

#include "pages/change_queues.h"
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
  // What spilling that page's group is worth. It writes the whole bundle again, and for the least
  // written in all, what that frees should go as the bundle's square root.
  std::size_t worth_spilling(PageId page) const {
    constexpr std::size_t kPages = ChangeQueues::kGroupPages;
    constexpr std::size_t kBytesOfAnyWrite = 1024;
    const std::size_t first = raw(page) % kPagesInRun / kPages * kPages;
    const auto sum = [first](const auto& all) {
      return std::reduce(all.begin() + first, all.begin() + first + kPages);
    };
    const std::size_t freed = sum(bytes);
    return freed == 0 ? 0 : 1 + 16 * freed * freed / (sum(bytes_on_disk) + kBytesOfAnyWrite);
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

  // The same run, but with the whole length of each queue.
  QueuedRun with_bytes_on_disk() const {
    QueuedRun whole{.first = first, .is_stored = is_stored};
    std::ranges::transform(bytes, bytes_on_disk, whole.bytes.begin(), std::plus());
    return whole;
  }

  PageId first{};
  std::array<std::size_t, kPagesInRun> bytes{};          // In memory.
  std::array<std::size_t, kPagesInRun> bytes_on_disk{};  // Before those, and only there.
  std::array<bool, kPagesInRun> is_stored{};

 private:
  static constexpr std::ptrdiff_t kFewestEven = kPagesInRun / 2;

  std::ptrdiff_t count_stored() const { return std::ranges::count(is_stored, true); }
  std::size_t mean() const { return std::reduce(bytes.begin(), bytes.end()) / count_stored(); }
};

}  // namespace baton::pages
