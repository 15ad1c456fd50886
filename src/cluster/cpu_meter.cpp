#include "cluster/cpu_meter.h"

#include <ctime>
#include <filesystem>
#include <fstream>
#include <utility>

namespace baton::cluster {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHarmlessLateness = 20ms;
// A stop that falls within a pause goes unseen, so pauses are short once one has been seen.
constexpr Duration kWatchfulPause = 5ms;
constexpr Duration kTimeToWatch = 2s;
constexpr Duration kLeastQueuedToCount = 500ms;  // In a second, by all threads together.

std::string boot_of_kernel() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

Duration cpu_used_so_far() {
  timespec time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Of the threads that are left. Each has the nanoseconds that it ran, and then that it waited to.
Duration time_queued_so_far() {
  Duration total{};
  std::error_code unknown;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task", unknown)) {
    std::int64_t ran = 0;
    std::int64_t waited = 0;
    std::ifstream(thread.path() / "schedstat") >> ran >> waited;
    total += std::chrono::nanoseconds(waited);
  }
  return total;
}

}  // namespace

CpuMeter::CpuMeter(unsigned cores) : cores_(cores), kernel_(boot_of_kernel()) {}

Duration CpuMeter::plan_pause(Duration longest) {
  const Deadline now = Clock::now();
  const Duration pause = now < watchful_until_ ? std::min(longest, kWatchfulPause) : longest;
  due_ = now + std::max<Duration>(pause, 0s);
  return pause;
}

void CpuMeter::add_facts(Facts& facts) {
  facts.kernel = kernel_;
  const Deadline now = Clock::now();
  if (const Duration late = now - std::exchange(due_, kNever); late > kHarmlessLateness) {
    stopped_ += late;
    watchful_until_ = now + kTimeToWatch;
  }
  const std::chrono::duration<double> passed = now - measured_;
  if (passed < 1s) {
    return;
  }
  const Totals before =
      std::exchange(totals_, {cpu_used_so_far(), facts.open ? time_queued_so_far() : 0s, stopped_});
  const std::chrono::duration<double> used = totals_.used - before.used;
  const Duration queued = before.queued > 0s ? totals_.queued - before.queued : 0s;
  facts.cpu = {.share = used / passed / cores_,
               .stopped = (stopped_ - before.stopped) / passed,
               .queued = queued > kLeastQueuedToCount ? queued / (queued + used) : 0};
  measured_ = now;
}

}  // namespace baton::cluster
