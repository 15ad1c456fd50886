// Slows writers once the log has grown by more than it was given room for. Thread-safe.
//
// Every change then waits, and for longer the further the log has got. Nobody is stopped outright,
// so whoever is to give more room may itself be waiting for more log.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>

#include "base/ids.h"
#include "base/schedule_point.h"
#include "runtime/delay.h"
#include "runtime/sync.h"

namespace baton::log {

class Brake {
 public:
  // Until the first call there is no limit.
  void give_room(Lsn from, std::uint64_t bytes) {
    room_.store(bytes);
    limit_.advance(raw(from) + bytes);
  }

  // The wait is interruptible. Hold no latch.
  void apply(Lsn end) {
    constexpr Duration kWaitForEachRoom = std::chrono::milliseconds(20);
    if (const std::uint64_t limit = limit_.value(); raw(end) > limit && limit != 0) [[unlikely]] {
      schedule_point("log.braked");
      const runtime::Delayed delayed(runtime::Delay::kLogLength);
      const double rooms = static_cast<double>(raw(end) - limit) / static_cast<double>(room_);
      limit_.wait(raw(end), after(std::chrono::duration_cast<Duration>(rooms * kWaitForEachRoom)),
                  runtime::Interruptible::kYes);
    }
  }

 private:
  std::atomic<std::uint64_t> room_ = 0;
  runtime::Watermark limit_;
};

}  // namespace baton::log
