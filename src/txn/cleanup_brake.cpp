#include "txn/cleanup_brake.h"

#include <algorithm>
#include <mutex>

#include "base/error.h"
#include "base/schedule_point.h"
#include "runtime/delay.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;

// Less than all, so that the backlog shrinks.
constexpr double kShareForWriters = 0.875;
constexpr Duration kLongestSilence = 2s;
constexpr Duration kLongestBraking = 30s;
constexpr Duration kBetweenLooks = 5ms;

}  // namespace

void CleanupBrake::set_behind(bool behind) {
  const std::scoped_lock lock(lock_);
  if (!is_behind_.exchange(behind)) {
    credit_ = slack_;
  }
  stands_still_from_ = after(kLongestSilence);
}

void CleanupBrake::note_removed(std::uint64_t deleted_bytes) {
  const double earned = static_cast<double>(deleted_bytes) * kShareForWriters;
  const std::scoped_lock lock(lock_);
  if (waiters_ > 0) {
    share_ += earned / waiters_;
  } else {
    credit_ = std::min(credit_ + earned, slack_);
  }
  stands_still_from_ = after(kLongestSilence);
}

bool CleanupBrake::must_wait(double share) const {
  const std::scoped_lock lock(lock_);
  return is_behind_ && share_ < share && Clock::now() < stands_still_from_;
}

void CleanupBrake::pay_for(std::uint64_t deleted_bytes, std::optional<Duration> limit) {
  const auto bytes = static_cast<double>(deleted_bytes);
  double share = 0;
  {
    const std::scoped_lock lock(lock_);
    const double taken = std::min(credit_, bytes);
    credit_ -= taken;
    if (taken == bytes) {
      return;
    }
    share = share_ + bytes - taken;
    ++waiters_;
  }
  const Deadline began = Clock::now();
  const Deadline end = began + std::min(limit.value_or(kLongestBraking), kLongestBraking);
  try {
    const runtime::Delayed delayed(runtime::Delay::kCleanup);
    while (must_wait(share) && Clock::now() < end) {
      schedule_point("cleanup.brakes_writer");
      runtime::sleep_for(std::max(kBetweenLooks, (Clock::now() - began) / 16),
                         runtime::Interruptible::kYes);
    }
  } catch (const SqlError& error) {
    // It is too late for this commit, but not for a statement that goes on after it.
    if (error.state == sqlstate::kQueryCanceled) {
      runtime::Task::current().interrupt(error);
    }
  }
  delay_microseconds_ += (Clock::now() - began) / 1us;
  const std::scoped_lock lock(lock_);
  --waiters_;
}

}  // namespace baton::txn
