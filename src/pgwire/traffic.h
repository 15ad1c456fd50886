// What a server's clients have asked of it, for monitoring. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/clock.h"
#include "runtime/time_histogram.h"

namespace baton::pgwire {

class Traffic {
 public:
  enum Event : std::uint8_t { kError, kConflict, kFailedLogin, kTurnedAway, kEvents };

  struct Totals {
    runtime::TimeHistogram::Totals requests;
    std::array<std::uint64_t, kEvents> events{};
  };

  // A request runs from its first byte to ReadyForQuery, and may hold several statements.
  void count_request(Duration time) { requests_.add(time); }
  void count(Event event) { events_[event].fetch_add(1, std::memory_order_relaxed); }
  Totals totals() const;

 private:
  runtime::TimeHistogram requests_;
  std::array<std::atomic<std::uint64_t>, kEvents> events_{};
};

}  // namespace baton::pgwire
