// How many bytes are free in each page that has left the pool. Thread-safe.
//
// Invariant: it never says more than the page has. It is set as the page is evicted, and forgotten
// when the page comes back or replay changes it.
//
// Invariant: a page that is reserved for a change stays out of the pool. A copy that was loaded
// without the change could be written after that had joined the queue, and a write empties the
// queue (models/unread_insert.pml).
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/ids.h"
#include "io/memory.h"

namespace baton::pages {

class AbsentSpace {
  using Units = std::atomic<std::uint8_t>;
  struct Release {
    void operator()(Units* units) const { units->store(left, std::memory_order_release); }
    std::uint8_t left;
  };

 public:
  using Reservation = std::unique_ptr<Units, Release>;

  std::size_t of(PageId page) const {
    const std::uint8_t found = look_up(page);
    return found == kReserved ? 0 : found * kUnitBytes;
  }
  bool is_reserved(PageId page) const { return look_up(page) == kReserved; }
  void set(PageId page, std::size_t bytes) {
    if (raw(page) < kMostPages && of(page) != bytes) {
      units(page).store(units_in(bytes), std::memory_order_release);
    }
  }
  // Takes so many of the bytes that it has. The caller keeps the page absent during the call.
  Reservation reserve(PageId page, std::size_t bytes) {
    Reservation reservation(&units(page), {units_in(of(page) - bytes)});
    reservation->store(kReserved, std::memory_order_relaxed);
    return reservation;
  }

 private:
  static constexpr std::size_t kMostPages = 1 << 30;
  static constexpr std::size_t kUnitBytes = 16;
  static constexpr std::uint8_t kReserved = UINT8_MAX;

  static std::uint8_t units_in(std::size_t bytes) {
    return std::min<std::size_t>(bytes / kUnitBytes, kReserved - 1);
  }
  Units& units(PageId page) const { return reinterpret_cast<Units*>(memory_.data())[raw(page)]; }
  std::uint8_t look_up(PageId page) const {
    return raw(page) < kMostPages ? units(page).load(std::memory_order_acquire) : 0;
  }

  const io::Mapping memory_{kMostPages};
};

}  // namespace baton::pages
