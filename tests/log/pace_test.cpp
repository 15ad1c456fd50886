#include "log/pace.h"

#include <gtest/gtest.h>

namespace baton::log {
namespace {

using namespace std::chrono_literals;

// The wait after a batch, once many have each taken `to_save`.
Duration settled_interval(Pace& pace, Duration to_save, int batches = 200) {
  Deadline now{1h};
  for (std::uint64_t batch = 1; batch <= static_cast<std::uint64_t>(batches); ++batch) {
    pace.note_started(Lsn{batch}, now);
    now += to_save;
    pace.note_saved(Lsn{batch}, now);
  }
  return pace.next_start() - (now - to_save);
}

TEST(Pace, FollowsAShareOfTheTimeToSave) {
  Pace pace;
  EXPECT_EQ(std::chrono::round<std::chrono::microseconds>(settled_interval(pace, 1500us)), 500us);
  EXPECT_EQ(std::chrono::round<std::chrono::microseconds>(settled_interval(pace, 300us)), 100us);
}

TEST(Pace, AStallDoesNotSlowTheBatchesAfterIt) {
  Pace pace;
  EXPECT_LE(settled_interval(pace, 10s), Pace::kLongestInterval);
}

TEST(Pace, DoesNotSpaceANodeThatNeverSavesElsewhere) {
  Pace pace;
  const Deadline now{1h};
  pace.note_started(Lsn{1}, now);
  EXPECT_EQ(pace.next_start(), now);
}

}  // namespace
}  // namespace baton::log
