#include "cluster/protocol/replay_watch.h"

#include <gtest/gtest.h>

namespace baton::cluster {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kReplayedMegabyte = 1 << 20;
constexpr Duration kStep = kBeaconInterval / 2;

// A primary whose writers offer 20 MB a second, and two voters that hold all of its log.
class SlowReplay : public testing::Test {
 protected:
  struct Voter {
    std::string name;
    std::uint64_t megabytes_a_second = 100;
    bool alive = true;
    Lsn replayed{};
  };

  // Returns the megabytes written.
  std::uint64_t run(Duration duration) {
    const Lsn start = facts_.tip.end;
    for (const Duration end = now_ + duration; now_ < end; now_ += kStep) {
      const Lsn wanted = facts_.tip.end + 20 * kReplayedMegabyte * kStep / 1s;
      facts_.tip.end = std::clamp(watch.allowance().value_or(wanted), facts_.tip.end, wanted);
      step(one);
      step(other);
      watch.step(facts_, {"one", "other"}, now_);
    }
    return (facts_.tip.end - start) / kReplayedMegabyte;
  }
  std::uint64_t backlog(const Voter& voter) const { return facts_.saved - voter.replayed; }

  ReplayWatch watch;
  Voter one{"one"};
  Voter other{"other"};

 private:
  void step(Voter& voter) {
    if (!voter.alive) {
      return;
    }
    facts_.saved = watch.benched() == voter.name ? facts_.saved : facts_.tip.end;
    facts_.followers[voter.name] = facts_.saved;
    const std::uint64_t bytes = voter.megabytes_a_second * kReplayedMegabyte * kStep / 1s;
    voter.replayed = std::min(facts_.saved, voter.replayed + bytes);
    if (now_ % kBeaconInterval == Duration{}) {
      watch.on_beacon(
          {.from = voter.name, .tip = {.end = facts_.saved}, .replayed = voter.replayed}, now_);
    }
  }

  Facts facts_;
  Duration now_ = 1h;
};

TEST_F(SlowReplay, AShortStallOfBothVotersHoldsNothingBack) {
  one.megabytes_a_second = other.megabytes_a_second = 0;
  EXPECT_EQ(run(800ms), 16U);
  one.megabytes_a_second = other.megabytes_a_second = 100;
  EXPECT_EQ(run(5s), 100U);
}

TEST_F(SlowReplay, OneSlowVoterIsBenchedUntilTheOtherStopsSaving) {
  one.megabytes_a_second = 5;
  EXPECT_EQ(run(5s), 100U);
  EXPECT_EQ(watch.benched(), "one");
  other.alive = false;
  run(2 * kStep);
  EXPECT_EQ(watch.benched(), "");
}

TEST_F(SlowReplay, WritersKeepToTheQuickerOfTwoSlowVoters) {
  one.megabytes_a_second = 5;
  other.megabytes_a_second = 10;
  run(5s);
  std::uint64_t written = 0;
  for (int second = 0; second < 10; ++second) {
    written += run(1s);
    EXPECT_LT(backlog(other), 5 * kReplayedMegabyte);  // Half a second's worth.
  }
  EXPECT_GE(written, 90U);
  EXPECT_EQ(watch.benched(), "one");
  other.megabytes_a_second = 100;
  run(1s);
  EXPECT_EQ(run(5s), 100U);
}

TEST_F(SlowReplay, WritersAreNeverStoppedAltogether) {
  one.megabytes_a_second = other.megabytes_a_second = 0;
  run(2s);
  EXPECT_EQ(run(20s), 2U);
}

}  // namespace
}  // namespace baton::cluster
