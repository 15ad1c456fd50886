#pragma once

#include <mutex>

#include "base/cpu.h"

namespace baton {

// For sections that mostly take a microsecond, but now and then far longer. Sleeping and being
// woken costs two threads some tens of microseconds, so a waiter first spins for a few.
class SpinningMutex {
 public:
  void lock() {
    for (int tries = 0; tries < kTries; ++tries) {
      if (mutex_.try_lock()) [[likely]] {
        return;
      }
      for (int pauses = 0; pauses < kPausesBetweenTries; ++pauses) {
        relax_cpu();
      }
    }
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

 private:
  static constexpr int kTries = 100;
  static constexpr int kPausesBetweenTries = 8;

  std::mutex mutex_;
};

}  // namespace baton
