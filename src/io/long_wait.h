// A wait for the disk can be interrupted only once it is unusually long. Work that has to finish,
// such as a rollback, is then disturbed only by a disk that has failed or is full.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/clock.h"
#include "runtime/task.h"

namespace baton::io {

inline constexpr Duration kLongestOrdinaryWait = std::chrono::milliseconds(100);

// For a loop that tries again and again. The wait begins with the first call.
class LongWait {
 public:
  void check_interrupt() {
    const Deadline now = Clock::now();
    deaf_until_ = std::min(deaf_until_, now + kLongestOrdinaryWait);
    if (now >= deaf_until_) {
      runtime::Task::current().check_interrupt();
    }
  }

 private:
  Deadline deaf_until_ = kNever;
};

}  // namespace baton::io
