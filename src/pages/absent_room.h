// How many bytes are free in each page that has left the pool. Thread-safe.
//
// Invariant: it never says more than the page has. It is set as the page is evicted, and forgotten
// when the page comes back or replay changes it.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/ids.h"
#include "io/memory.h"

namespace baton::pages {

class AbsentRoom {
 public:
  std::size_t of(PageId page) const {
    return raw(page) < kMostPages ? units(page).load(std::memory_order_relaxed) * kUnitBytes : 0;
  }
  void set(PageId page, std::size_t bytes) {
    if (raw(page) < kMostPages && of(page) != bytes) {
      units(page).store(std::min<std::size_t>(bytes / kUnitBytes, UINT8_MAX),
                        std::memory_order_relaxed);
    }
  }

 private:
  static constexpr std::size_t kMostPages = 1 << 30;
  static constexpr std::size_t kUnitBytes = 16;

  std::atomic<std::uint8_t>& units(PageId page) const {
    return reinterpret_cast<std::atomic<std::uint8_t>*>(memory_.data())[raw(page)];
  }

  const io::Mapping memory_{kMostPages};
};

}  // namespace baton::pages
