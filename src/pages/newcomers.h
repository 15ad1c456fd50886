// The pages that have most recently entered the pool. Thread-safe, and only roughly right.
//
// A transaction reads a leaf, waits for a hot row or its client, and comes back to change it. In a
// small pool whose other pages have credit, the clock would have gone round several times by then.
#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "base/spin_lock.h"

namespace baton::pages {

class Newcomers {
 public:
  // A page counts as new until so many others have come after it.
  explicit Newcomers(std::size_t count) : count_(count), slots_(std::bit_ceil(8 * count + 1)) {}

  // Call as the page enters.
  void note(PageId page) {
    const std::uint32_t number = arrivals_.fetch_add(1, kRelaxed) + 1;
    slots_[slot_of(page)].store({static_cast<std::uint32_t>(raw(page)), number}, kRelaxed);
  }
  // It may forget a page early, if a later one shares its slot.
  bool has(PageId page) const {
    const Arrival found = slots_[slot_of(page)].load(kRelaxed);
    return found.page == static_cast<std::uint32_t>(raw(page)) &&
           arrivals_.load(kRelaxed) - found.number < count_;
  }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;
  struct alignas(8) Arrival {
    std::uint32_t page = 0;
    std::uint32_t number = 0;
  };

  std::size_t slot_of(PageId page) const { return raw(page) & (slots_.size() - 1); }

  const std::size_t count_;
  std::vector<std::atomic<Arrival>> slots_;
  alignas(kCacheLineBytes) std::atomic<std::uint32_t> arrivals_ = 0;
};

}  // namespace baton::pages
