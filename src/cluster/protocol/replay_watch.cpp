#include "cluster/protocol/replay_watch.h"

#include <algorithm>
#include <utility>

namespace baton::cluster {
namespace {

using namespace std::chrono_literals;

// A voter that was behind this recently gets no grace, or each second would add a new backlog.
constexpr Duration kRelapse = 5s;
// Log that stays unsaved for this long needs the benched voter.
constexpr Duration kSavingPatience = 20ms;
// What writers may add even if replay stands still.
constexpr std::uint64_t kTrickleBytesPerSecond = 128 << 10;
constexpr std::uint64_t kHarmlessBytes = 256 << 10;

std::uint64_t bytes_in(Duration time, std::uint64_t bytes_a_second) {
  return bytes_a_second * static_cast<std::uint64_t>(time / 1us) / 1'000'000;
}

}  // namespace

void ReplayWatch::on_beacon(const Beacon& beacon, Duration awake) {
  const Voter first{.replayed = beacon.replayed, .heard = awake, .level = awake};
  Voter& voter = voters_.try_emplace(beacon.from, first).first->second;
  const Duration elapsed = std::min<Duration>(awake - std::exchange(voter.heard, awake), 1s);
  voter.speed -= bytes_in(elapsed, voter.speed);
  voter.speed += std::max(beacon.replayed, voter.replayed) - voter.replayed;
  voter.replayed = beacon.replayed;
  voter.backlog = std::max(beacon.tip.end, beacon.replayed) - beacon.replayed;
  if (voter.backlog <= std::max(kHarmlessBytes, bytes_in(kLongestBacklog, voter.speed))) {
    voter.level = awake;
    voter.behind = false;
  } else if (awake < voter.strict_until || awake - voter.level >= kBacklogGrace) {
    voter.behind = true;
    voter.strict_until = awake + kRelapse;
  }
}

void ReplayWatch::step(const Facts& facts, const Names& counted, Duration awake) {
  Names present = counted;
  std::erase_if(present, [&](const std::string& name) {
    return !voters_.contains(name) || awake - voters_.at(name).heard >= kBeaconLifetime ||
           !facts.followers.contains(name);
  });
  std::ranges::sort(present, std::greater(),
                    [this](const std::string& name) { return voters_.at(name).replayed; });
  watch_saving(facts, awake);
  benched_.clear();
  if (present.size() == 2 && awake >= no_bench_until_) {
    const Voter& slower = voters_.at(present.back());
    if (slower.behind && slower.backlog > 2 * voters_.at(present.front()).backlog) {
      benched_ = present.back();
    }
  }
  ration(facts, present.empty() ? nullptr : &voters_.at(present.front()), awake);
}

void ReplayWatch::watch_saving(const Facts& facts, Duration awake) {
  if (facts.saved >= awaited_) {
    awaited_ = facts.tip.end;
    awaited_since_ = awake;
  } else if (awake - awaited_since_ >= kSavingPatience) {
    no_bench_until_ = awake + kBeaconLifetime;
  }
}

void ReplayWatch::ration(const Facts& facts, const Voter* quickest, Duration awake) {
  const Duration elapsed = awake - std::exchange(last_step_, awake);
  if (quickest == nullptr || !quickest->behind) {
    allowance_.reset();
    return;
  }
  if (!allowance_) {
    allowance_ = facts.tip.end;
    credited_ = quickest->replayed;
  }
  const Lsn before = std::exchange(credited_, std::max(credited_, quickest->replayed));
  allowance_ = *allowance_ + (credited_ - before) / 2 + bytes_in(elapsed, kTrickleBytesPerSecond);
}

}  // namespace baton::cluster
