#include "replication/backup_pace.h"

#include <gtest/gtest.h>

namespace baton::replication {
namespace {

// Of a gigabyte, from a disk that would give it in a second.
double seconds_of_a_backup(std::uint64_t logged_each_ms, std::int64_t for_ms = INT64_MAX) {
  using namespace std::chrono_literals;
  const Deadline began = Clock::now();
  BackupPace pace(50 << 20, Lsn{}, began);
  Deadline now = began;
  for (int megabyte = 0; megabyte < 1000; ++megabyte) {
    now += 1ms;
    const std::int64_t logging = std::min((now - began) / 1ms, for_ms);
    now = pace.next_turn(1 << 20, Lsn{logged_each_ms * logging}, now);
  }
  return (now - began) / 1.0s;
}

TEST(BackupPace, HoldsABackupToItsRateOnlyWhileTheClusterIsBusy) {
  EXPECT_NEAR(seconds_of_a_backup(7000), 20, 0.2);
  EXPECT_NEAR(seconds_of_a_backup(100), 1, 0.01);
  EXPECT_NEAR(seconds_of_a_backup(7000, 5000), 10.5, 0.2);
}

}  // namespace
}  // namespace baton::replication
