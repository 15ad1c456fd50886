#include "txn/commit_time.h"

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <iterator>

#include "base/crypto.h"
#include "base/forms.h"

namespace baton::txn {
namespace {

// In microseconds. The kernel slews both clocks alike, so only a step moves one against the other.
constexpr std::int64_t kLeastClockStep = 1000;
constexpr int kMostClockReadings = 100;

std::int64_t read_micros(clockid_t clock) {
  timespec now{};
  ::clock_gettime(clock, &now);
  return now.tv_sec * 1'000'000 + now.tv_nsec / 1000;
}

std::string kernel_file(const char* path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

// A container may count from another start than its machine.
std::uint64_t name_this_boot() {
  const std::string boot = kernel_file("/proc/sys/kernel/random/boot_id");
  const std::string name = boot.empty() ? random_bytes(sizeof(std::uint64_t))
                                        : sha256(boot + kernel_file("/proc/self/timens_offsets"));
  return load<std::uint64_t>(name.data()) | 1;
}

// As the process starts, so that no commit waits for a file.
const std::uint64_t kThisBoot = name_this_boot();

// A thread that is held up between the two clocks must not see a step.
std::pair<std::int64_t, ClockSetting> read_both_clocks() {
  for (int left = kMostClockReadings - 1;; --left) {
    const std::int64_t since_boot = read_micros(CLOCK_BOOTTIME);
    const std::int64_t wall = read_micros(CLOCK_REALTIME);
    if (read_micros(CLOCK_BOOTTIME) - since_boot < kLeastClockStep / 4 || left == 0) {
      return {wall, {kThisBoot, wall - since_boot}};
    }
  }
}

bool is_same_setting(ClockSetting one, ClockSetting other) {
  return one.boot == other.boot && std::abs(one.offset - other.offset) < kLeastClockStep;
}

}  // namespace

std::int64_t wall_micros() { return read_micros(CLOCK_REALTIME); }

void stamp_commit(Ending& commit, const Snapshot& before, ClusterVersion version) {
  commit.commit_time = read_micros(CLOCK_REALTIME);
  if (!admits(version, NewForm::kClockSteps) ||
      is_same_setting(before.clock,
                      {kThisBoot, commit.commit_time - read_micros(CLOCK_BOOTTIME)})) {
    return;
  }
  const auto [wall, setting] = read_both_clocks();
  commit.commit_time = wall;
  if (!is_same_setting(before.clock, setting)) {
    commit.clock = setting;
    commit.clock_step =
        setting.boot == before.clock.boot ? setting.offset - before.clock.offset : 0;
  }
}

bool changes_boot(const Snapshot& before, const Ending& commit) {
  return before.clock.boot != 0 && commit.clock.boot != 0 && commit.clock.boot != before.clock.boot;
}

std::int64_t proven_time(const Snapshot& last, ClusterVersion version) {
  Ending now{};
  stamp_commit(now, last, version);
  return changes_boot(last, now) ? last.commit_time : now.commit_time - now.clock_step;
}

// The old primary's clock ran on for a while, which the new one's may show again. One that could
// not commit may have answered for longer, which matters only if the new one is plainly behind.
void Timeline::add_from_another_boot(const Ending& commit, Lsn position) {
  constexpr std::int64_t kLongestStall = 15'000'000;
  constexpr std::int64_t kLongestFailover = 60'000'000;
  const std::int64_t after = commit.commit_time;
  if (const std::int64_t before = last(); last_ && before <= time_) {
    const bool has_run_on = time_ < before + (after < before ? kLongestStall : kLongestSilence);
    const bool is_in_doubt = !has_run_on && after - before > kLongestFailover;
    if (has_run_on || time_ < after) {
      passings_.push_back({position, before, after, is_in_doubt, is_in_doubt});
    }
  }
  skip_to(after);
}

// A step may have come at any moment between the two. So the clock may have run on from the first,
// or up to the second, for all of the time that has really passed.
void Timeline::add(const Ending& commit, Lsn position) {
  const std::int64_t after = commit.commit_time;
  if (last_) {
    const std::int64_t before = *last_;
    const std::int64_t elapsed = after - before - commit.clock_step;
    const auto runs_from = [&](std::int64_t start) {
      return start <= time_ && time_ < start + elapsed;
    };
    const bool may_show = runs_from(before) || runs_from(after - elapsed);
    if (may_show || (before <= time_ && time_ < after)) {
      passings_.push_back({position, before, after, !may_show});
    }
  }
  skip_to(after);
}

void Timeline::skip_to(std::int64_t commit_time) {
  has_earlier_ = has_earlier_ || commit_time <= time_;
  last_ = commit_time;
}

std::optional<Passing> Timeline::sole_passing() const {
  std::vector<Passing> shown = passings_;
  if (shown.size() > 1) {
    std::erase_if(shown, [](const Passing& each) { return each.is_jump; });
  }
  return shown.size() == 1 ? std::optional(shown.front()) : std::nullopt;
}

}  // namespace baton::txn
