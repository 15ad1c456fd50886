// Counts the recent misses of pages that are not in the pool, so that only those which keep being
// wanted take its room. Thread-safe, and only roughly right.
//
// Pages share the counts, and one page's miss wipes out another's. So a count lasts for about as
// many misses as a page would have lasted in the pool.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace baton::pages {

class RecentMisses {
 public:
  explicit RecentMisses(std::size_t pages) : counts_(std::bit_ceil(pages)) {}

  // Starts to load the page's count into the CPU's cache.
  void prefetch(PageId page) const {
    __builtin_prefetch(counts_.data() + (raw(page) & (counts_.size() - 1)));
  }
  // Returns whether the page has now missed often.
  bool note(PageId page) {
    std::atomic<std::uint16_t>& entry = counts_[raw(page) & (counts_.size() - 1)];
    const auto tag =
        static_cast<std::uint16_t>(raw(page) >> std::countr_zero(counts_.size()) << kCountBits);
    const unsigned old = entry.load(std::memory_order_relaxed) ^ tag;
    const unsigned count = old <= kOften ? std::min(old + 1, kOften) : 1;
    entry.store(tag | count, std::memory_order_relaxed);
    return count == kOften;
  }

 private:
  static constexpr int kCountBits = 2;
  static constexpr unsigned kOften = (1 << kCountBits) - 1;

  std::vector<std::atomic<std::uint16_t>> counts_;
};

}  // namespace baton::pages
