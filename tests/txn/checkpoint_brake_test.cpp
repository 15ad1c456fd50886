#include "txn/harness.h"

namespace baton::txn {
namespace {

using CheckpointBrakeTest = StoreTest;

TEST_F(CheckpointBrakeTest, WritersAreSlowedOnlyWhileCheckpointsLag) {
  options_.storage.checkpoint_log_bytes = 1 << 20;
  restart_primary();
  primary().storage().stop_checkpoints();
  ASSERT_TRUE(primary().storage().checkpoint_now(kNever));
  int waits = 0;
  const ScheduleHook braked("log.braked", [&] { ++waits; });
  Client client(primary(), tree_);
  auto write = [&, number = 0](int kilobytes) mutable {
    for (const int end = number + kilobytes; number < end; ++number) {
      client.put_new(key_of(number), std::string(1000, 'v'));
      client.commit();
    }
  };
  write(50);
  EXPECT_EQ(waits, 0);
  write(500);
  EXPECT_GT(waits, 0);

  ASSERT_TRUE(primary().storage().checkpoint_now(kNever));
  waits = 0;
  write(50);
  EXPECT_EQ(waits, 0);
}

}  // namespace
}  // namespace baton::txn
