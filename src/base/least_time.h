#pragma once

#include <atomic>
#include <optional>

#include "base/clock.h"

namespace baton {

// The least of the times that were noted since it was last taken. Thread-safe.
class LeastTime {
 public:
  void note(Duration time) {
    for (Duration least = least_.load();
         time < least && !least_.compare_exchange_weak(least, time);) {
    }
  }
  std::optional<Duration> take() {
    const Duration least = least_.exchange(Duration::max());
    return least != Duration::max() ? std::optional(least) : std::nullopt;
  }

 private:
  std::atomic<Duration> least_ = Duration::max();
};

}  // namespace baton
