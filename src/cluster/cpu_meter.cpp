#include "cluster/cpu_meter.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <utility>

#include "runtime/control_groups.h"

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

CpuMeter::CpuMeter(unsigned cores, std::filesystem::path root)
    : cores_(cores), root_(std::move(root)), kernel_(boot_of_kernel()) {}

// A core's line has its ticks: user, nice, system, idle, iowait, irq, softirq and steal.
void CpuMeter::add_machines_totals(Totals& totals) const {
  cpu_set_t allowed{};
  ::sched_getaffinity(::getpid(), sizeof allowed, &allowed);
  const Duration tick = Duration(1s) / ::sysconf(_SC_CLK_TCK);
  std::ifstream file(root_ / "proc/stat");
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    std::istringstream fields(line.substr(3));
    std::size_t core = 0;
    std::array<Duration::rep, 8> ticks{};
    if (!line.starts_with("cpu ") && fields >> core && CPU_ISSET(core, &allowed)) {
      for (Duration::rep& each : ticks) {
        fields >> each;
      }
      totals.busy += tick * (ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6]);
      totals.stolen += tick * ticks[7];
    }
  }
}

// Stops that are too short for a late waking to show.
double CpuMeter::share_throttled(Duration passed) {
  const std::map<std::filesystem::path, Quota> before = std::exchange(quotas_, {});
  double share = 0;
  for (const std::filesystem::path& group : runtime::control_groups("cpu", root_)) {
    std::map<std::string, std::int64_t> counts;
    std::ifstream file(group / "cpu.stat");
    for (std::string name; file >> name;) {
      file >> counts[name];
    }
    const Quota now = quotas_[group] = {static_cast<double>(counts["nr_periods"]),
                                        static_cast<double>(counts["nr_throttled"]),
                                        std::chrono::nanoseconds(counts["throttled_time"]) +
                                            std::chrono::microseconds(counts["throttled_usec"])};
    if (const auto last = before.find(group);
        last != before.end() && now.periods > last->second.periods) {
      const Quota& then = last->second;
      share = std::max(
          share,
          std::min((now.throttled_periods - then.throttled_periods) / (now.periods - then.periods),
                   std::chrono::duration<double>(now.throttled - then.throttled) / passed));
    }
  }
  return share;
}

Duration CpuMeter::plan_pause(Duration longest) {
  const Deadline now = Clock::now();
  const Duration pause = now < watchful_until_ ? std::min(longest, kWatchfulPause) : longest;
  due_ = now + std::max<Duration>(pause, 0s);
  return pause;
}

void CpuMeter::add_facts(Facts& facts) {
  facts.kernel = kernel_;
  facts.cores = cores_;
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
  add_machines_totals(totals_);
  const std::chrono::duration<double> used = totals_.used - before.used;
  const Duration queued = before.queued > 0s ? totals_.queued - before.queued : 0s;
  const double in_queue = queued > kLeastQueuedToCount ? queued / (queued + used) : 0;
  const std::chrono::duration<double> stolen =
      measured_ != Deadline{} ? totals_.stolen - before.stolen : 0s;
  const double at_host =
      stolen > kLeastQueuedToCount ? stolen / (stolen + totals_.busy - before.busy) : 0;
  facts.cpu = {
      .share = used / passed / cores_,
      .stopped = std::max((stopped_ - before.stopped) / passed, share_throttled(now - measured_)),
      .queued = 1 - (1 - in_queue) * (1 - at_host)};
  measured_ = now;
}

}  // namespace baton::cluster
