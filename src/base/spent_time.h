#pragma once

#include <chrono>
#include <mutex>
#include <utility>

#include "base/clock.h"
#include "base/spin_lock.h"

namespace baton {

// The time that went into some operations, one after another.
struct SpentTime {
  void add(Duration one) { *this += {one, std::chrono::duration<double>(one).count() * one}; }
  void operator+=(const SpentTime& more) {
    total += more.total;
    weighted += more.weighted;
  }
  // How long the operation takes that is under way at a random moment of that time. Many quick ones
  // do not hide a few slow ones in this.
  Duration typical() const {
    return total == Duration::zero() ? total
                                     : std::chrono::duration_cast<Duration>(
                                           weighted / std::chrono::duration<double>(total).count());
  }

  Duration total{};
  std::chrono::duration<double> weighted{};  // Each by its own seconds.
};

// Of those that were noted since it was last taken. Thread-safe.
class SharedSpentTime {
 public:
  void note(Duration time) {
    const std::scoped_lock lock(lock_);
    spent_.add(time);
  }
  SpentTime take() {
    const std::scoped_lock lock(lock_);
    return std::exchange(spent_, {});
  }

 private:
  SpinLock lock_;
  SpentTime spent_ GUARDED_BY_LOCK(lock_);
};

}  // namespace baton
