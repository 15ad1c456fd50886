#include "io/repair_pace.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace baton::io {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kRepairRound = std::chrono::milliseconds(100);
// Each try that goes too far costs some commits a wait, so near the last such rate it creeps.
constexpr double kSteepGrowth = 1.15;
constexpr double kGentleGrowth = 1.05;
constexpr double kGrowth = 1.1;
constexpr double kGrowthNearLimit = 1.01;
constexpr double kNearness = 0.8;
// A hiccup counts for a tenth of a second, and a lender's word of it comes late.
constexpr Duration kLongestHiccup = std::chrono::milliseconds(600);
constexpr double kNearLeast = 2;
constexpr double kGrowthOfLeast = 1.2;
constexpr Duration kBetweenTriesOfLeast = std::chrono::seconds(30);
// It makes up for so much time that it has lost, as by oversleeping.
constexpr Duration kMostArrears = std::chrono::milliseconds(2);

}  // namespace

void RepairPace::judge_least(double achieved, Deadline now) {
  if (have_suffered_ && !had_suffered_) {
    suffering_since_ = now;
    may_be_blameless_ = rate_ < least_ * kNearLeast && achieved > least_ / 2;
  } else if (have_suffered_ && now >= suffering_since_ + kLongestHiccup) {
    if (std::exchange(may_be_blameless_, false) && least_ > floor_) {
      failed_least_ = least_;
      next_try_ = now + kBetweenTriesOfLeast;
    }
    least_ = std::max(least_ / 2, floor_);
  } else if (!have_suffered_ && std::exchange(may_be_blameless_, false) &&
             (now >= next_try_ || least_ * kNearLeast < failed_least_)) {
    least_ *= kGrowthOfLeast;
    rate_ = std::max(rate_, least_);
  }
}

void RepairPace::judge(Deadline now) {
  const double achieved = static_cast<double>(std::exchange(units_, 0)) /
                          Seconds(now - std::exchange(judged_, now)).count();
  judge_least(achieved, now);
  if (have_suffered_) {
    too_much_ = had_suffered_ ? too_much_ : std::max(std::min(rate_, achieved), least_);
    rate_ = std::max(std::min(rate_, achieved) / 2, least_);
  } else if (achieved > rate_ / 2) {
    const bool is_near = rate_ > too_much_ * kNearness && rate_ < too_much_ / kNearness;
    const double first_growth = climb_ == Climb::kSteep ? kSteepGrowth : kGentleGrowth;
    rate_ *= too_much_ == 0 ? first_growth : is_near ? kGrowthNearLimit : kGrowth;
  }
  had_suffered_ = std::exchange(have_suffered_, false);
}

Deadline RepairPace::next_turn(std::uint64_t units, bool commits_suffer, Deadline now) {
  units_ += units;
  have_suffered_ = have_suffered_ || commits_suffer;
  // The first sign does not wait for the round's end, once there is enough to tell its rate by.
  if (now >= judged_ + (have_suffered_ && !had_suffered_ ? kRepairRound / 5 : kRepairRound)) {
    judge(now);
  }
  turn_ = std::max(turn_, now - kMostArrears) +
          std::chrono::duration_cast<Duration>(Seconds(static_cast<double>(units) / rate_));
  return turn_;
}

}  // namespace baton::io
