#include "cluster/protocol/throttle_watch.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/slow_watch.h"

namespace baton::cluster {
namespace {

constexpr int kThrottledSeconds = 5;
constexpr Duration kLeastWaitForRefill = std::chrono::milliseconds(10);
constexpr Duration kLeastTimeInSyncs = std::chrono::milliseconds(500);

}  // namespace

bool SyncSeconds::step(const SpentTime& more, Duration awake) {
  under_way_ += more;
  if (under_way_.total == Duration::zero() || awake < since_ + std::chrono::seconds(1)) {
    return false;
  }
  since_ = awake;
  last_ = std::exchange(under_way_, {});
  lately_ = std::max(last_.typical(), lately_ / 2);
  return true;
}

void ThrottleWatch::step(const Facts& facts, Duration voters, Duration awake) {
  if (!own_.step(facts.syncs, awake)) {
    return;
  }
  const SpentTime& second = own_.last();
  const std::uint64_t bytes = facts.disk_traffic.in + facts.disk_traffic.out;
  const bool is_slow = second.total >= kLeastTimeInSyncs &&
                       second.typical() >= kLeastWaitForRefill &&
                       is_much_slower(second.typical(), voters);
  if (!is_slow) {
    usual_bytes_ = (3 * usual_bytes_.value_or(bytes) + bytes) / 4;
  }
  const bool is_held = is_slow && usual_bytes_ && is_far_below(bytes, *usual_bytes_);
  throttled_seconds_ =
      std::clamp(throttled_seconds_ + (is_held ? 1 : -1), 0, kThrottledSeconds + 1);
}

bool ThrottleWatch::is_throttled() const { return throttled_seconds_ >= kThrottledSeconds; }

}  // namespace baton::cluster
