#include "io/waiting_disk.h"
#include "pages/counters.h"

namespace baton::pages {
namespace {

using namespace test;

TEST(Room, WritersAreSlowedBeforeTheyMustWaitAndTheCauseIsCounted) {
  SimDisk sim;
  io::WaitingDisk disk(sim, [] { return io::WaitingDisk::kMarginBytes + (1 << 20); });
  StorageOptions options = tiny_storage(sim);
  options.disk = &disk;
  options.memory_bytes = 64 << 20;
  Counters counters(options);
  counters.lead();
  counters.storage.stop_checkpoints();
  Room& room = counters.storage.room();
  const Tally& tally = counters.storage.tally();

  std::uint64_t page = 0;
  for (; tally.disk_delay_microseconds == 0; page += 2) {
    ASSERT_FALSE(room.must_wait());
    counters.add(PageId{page}, PageId{page + 1});
    room.slow_down(Room::Holds::kNothing);
  }
  EXPECT_TRUE(room.wants_checkpoint());
  for (; !room.must_wait(); page += 2) {
    counters.add(PageId{page}, PageId{page + 1});
  }
  ASSERT_TRUE(counters.storage.checkpoint_now(kNever));
  EXPECT_FALSE(room.wants_checkpoint());
  EXPECT_EQ(tally.peer_delay_microseconds, 0);

  room.set_peers(Room::Peers::kVoters, {{{.capacity = 1, .log_limit = log::kLogStart}}});
  EXPECT_TRUE(room.must_wait());
  EXPECT_GT(tally.peer_delay_microseconds, 0);
}

}  // namespace
}  // namespace baton::pages
