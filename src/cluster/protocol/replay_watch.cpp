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
constexpr std::uint64_t kTrickleBytesPerSecond = 256 << 10;

}  // namespace

void ReplayWatch::on_beacon(const Beacon& beacon, Duration awake) {
  Voter& voter = voters_.try_emplace(beacon.from, Voter{.level = awake}).first->second;
  voter.replayed = beacon.replayed;
  voter.backlog = std::max(beacon.tip.end, beacon.replayed) - beacon.replayed;
  voter.heard = awake;
  const bool relapsed = voter.behind != Duration{} && awake - voter.behind < kRelapse;
  if (voter.backlog <= kVoterBacklogBytes) {
    voter.level = awake;
  } else if (relapsed || awake - voter.level >= kBacklogGrace) {
    voter.behind = awake;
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
    if (slower.is_behind() && slower.backlog > 2 * voters_.at(present.front()).backlog) {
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
  if (quickest == nullptr || !quickest->is_behind()) {
    allowance_.reset();
    return;
  }
  if (!allowance_) {
    allowance_ = facts.tip.end;
    credited_ = quickest->replayed;
  }
  const Lsn before = std::exchange(credited_, std::max(credited_, quickest->replayed));
  allowance_ = *allowance_ + (credited_ - before) / 2 + kTrickleBytesPerSecond * elapsed / 1s;
}

}  // namespace baton::cluster
