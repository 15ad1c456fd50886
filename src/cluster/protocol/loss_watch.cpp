#include "cluster/protocol/loss_watch.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace baton::cluster {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPrimarysMemoryOfLosses = 10s;
// A loss of 5% makes about three beacons late in a second, and one of 1% nearly one.
constexpr double kLeastLosses = 8;
constexpr double kLeastLossesOnEachLink = 2;
constexpr double kLossesForEachOfTheVoters = 3;

constexpr Duration kTimeToResend = 250ms;  // Until then, a late beacon was sent before the calm.
constexpr Duration kLossTrialLength = 700ms;
constexpr int kLossesToFailTrial = 2;

}  // namespace

void FadingCount::add(int events, Duration awake) {
  const std::chrono::duration<double> passed = awake - std::exchange(last_, awake);
  value_ = value_ * std::exp(-passed / memory_) + events;
}

void LossWatch::step(const Facts& facts, const Names& voters, double voters_losses,
                     Duration awake) {
  int new_losses = 0;
  double all = 0;
  double fewest = HUGE_VAL;
  for (const std::string& voter : voters) {
    const auto late = facts.late_round_trips.find(voter);
    const int count = late != facts.late_round_trips.end() ? late->second : 0;
    FadingCount& its = losses_.try_emplace(voter, kPrimarysMemoryOfLosses).first->second;
    its.add(count, awake);
    new_losses += count;
    all += its.value();
    fewest = std::min(fewest, its.value());
  }
  if (all < 1) {
    most_ = most_of(most_, facts.network_traffic);
  }
  const double excess = all - kLossesForEachOfTheVoters * voters_losses;
  if (is_lossy_) {
    is_lossy_ = voters.size() < 2 || excess >= kLeastLosses / 2;  // One leaves in a switchover.
  } else if (is_on_trial()) {
    go_on_with_trial(facts, new_losses, awake);
  } else if (new_losses > 0 && voters.size() == 2 && excess >= kLeastLosses &&
             fewest >= kLeastLossesOnEachLink) {
    is_lossy_ = is_calm(facts.network_traffic, most_);
    losses_in_trial_ = 0;
    if (!is_lossy_) {
      trials_.begin_if_due(most_of(most_, facts.network_traffic), awake);
    }
  }
}

void LossWatch::forget() {
  losses_.clear();
  trials_.end();
  is_lossy_ = false;
}

void LossWatch::go_on_with_trial(const Facts& facts, int losses, Duration awake) {
  const Duration calm = trials_.go_on(facts.network_just_now, awake);
  losses_in_trial_ = calm < kTimeToResend ? 0 : losses_in_trial_ + losses;
  is_lossy_ = losses_in_trial_ >= kLossesToFailTrial;
  if (is_lossy_ || calm >= kLossTrialLength) {
    trials_.end();
  }
}

}  // namespace baton::cluster
