#include "replication/replay_brake.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace baton::replication {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kLimit = 1000;

// A follower in steps of a millisecond, which takes log only when the brake lets it.
class Braking : public testing::Test {
 protected:
  // Returns the bytes taken.
  std::uint64_t run(Duration duration, std::uint64_t offered, std::uint64_t replays) {
    const Lsn start = saved_;
    for (const Deadline end = now_ + duration; now_ < end; now_ += 1ms) {
      replayed_ = std::min(saved_, replayed_ + replays);
      if (replayed_ >= wanted_) {
        saved_ = saved_ + offered;
        wanted_ = brake_.wanted(saved_, replayed_, kLimit, now_);
      }
    }
    return saved_ - start;
  }
  std::uint64_t backlog() const { return saved_ - replayed_; }

 private:
  ReplayBrake brake_;
  Deadline now_{1h};
  Lsn saved_{1};
  Lsn replayed_{1};
  Lsn wanted_{};
};

TEST_F(Braking, AShortStallOfReplayHoldsNothingBack) {
  EXPECT_EQ(run(900ms, 100, 0), 900U * 100);
  EXPECT_EQ(run(5s, 100, 10'000), 5000U * 100);
}

TEST_F(Braking, ASlowReplayIsBroughtToTheLimitWithoutStoppingTheLog) {
  run(1100ms, 100, 20);
  while (backlog() > kLimit + 100) {
    const std::uint64_t before = backlog();
    ASSERT_GT(run(50ms, 100, 20), 0U);
    ASSERT_LT(backlog(), before);
  }
  EXPECT_NEAR(run(10s, 100, 20), 10'000 * 20, 200);
  EXPECT_LE(backlog(), kLimit + 100);
}

TEST_F(Braking, LetsGoOnceReplayKeepsUp) {
  run(20s, 100, 20);
  run(2s, 100, 200);
  EXPECT_EQ(run(900ms, 100, 0), 900U * 100);
}

}  // namespace
}  // namespace baton::replication
