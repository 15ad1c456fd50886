#include "runtime/leisure.h"

#include <atomic>

namespace baton::runtime {
namespace {

constexpr int kPartsOfCycle = 16;
// Below this rate, batches are few or small whatever is done, so the leisure shrinks with it.
constexpr std::int64_t kCommitsInWindowForMostLeisure = 1500;
constexpr int kHeldUpLocksThatEndLeisure = 4;

std::atomic<Duration> found_leisure{};
std::atomic<Deadline> without_leisure_until{};

}  // namespace

Duration leisure_between_batches() {
  return Clock::now() < without_leisure_until.load() ? Duration::zero() : found_leisure.load();
}

void Leisure::note_held_up_lock(Deadline now) {
  if (++held_up_locks_ >= kHeldUpLocksThatEndLeisure) {
    held_up_locks_ = 0;
    without_leisure_until = now + 2 * kWindow;
  }
}

void Leisure::end_window(Deadline now, std::size_t workers) {
  const bool is_steady = commits_ > 0 && now < began_ + 2 * kWindow;
  found_leisure = is_steady ? std::min({kMost, kWindow * sessions_ / commits_ / kPartsOfCycle,
                                        kMost * commits_ * static_cast<std::int64_t>(workers) /
                                            kCommitsInWindowForMostLeisure})
                            : Duration::zero();
  began_ = now;
  ++window_;
  commits_ = sessions_ = held_up_locks_ = 0;
}

}  // namespace baton::runtime
