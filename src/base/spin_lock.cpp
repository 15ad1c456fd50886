#include "base/spin_lock.h"

#include <chrono>

namespace baton {

// The waiter may have taken the holder's core. If its priority is higher, yielding does not give
// that back for many milliseconds (journal/the-cached-nights-tail.md).
void PlainSpinLock::lock_slowly() {
  constexpr int kSpins = 200;
  constexpr int kYields = 24;
  for (int tries = 0; tries < kSpins + kYields; ++tries) {
    tries < kSpins ? relax_cpu() : std::this_thread::yield();
    if (try_lock()) {
      return;
    }
  }
  while (!try_lock()) {
    std::this_thread::sleep_for(std::chrono::microseconds(20));
  }
}

}  // namespace baton
