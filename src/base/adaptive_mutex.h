#pragma once

#include <mutex>

#include "base/cpu.h"

namespace baton {

// For critical sections of a microsecond or so that many workers enter. A worker that slept for one
// would hold up all its fibers for far longer, so it first tries for a few microseconds.
class AdaptiveMutex {
 public:
  void lock() {
    for (int tries = 0; tries < kTries; ++tries) {
      if (mutex_.try_lock()) {
        return;
      }
      for (int pauses = 0; pauses <= tries; ++pauses) {
        relax_cpu();
      }
    }
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

 private:
  static constexpr int kTries = 24;

  std::mutex mutex_;
};

}  // namespace baton
