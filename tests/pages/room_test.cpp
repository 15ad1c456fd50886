#include <thread>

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

TEST(Room, ACommitPaysForEvictedPagesThoughItsPositionIsOlder) {
  constexpr std::uint64_t kPagesEvicted = 800;  // Over half of what this disk can spare.
  SimDisk sim;
  io::WaitingDisk disk(sim, [] { return io::kMarginBytes + (1 << 20); });
  StorageOptions options = tiny_storage(sim);
  options.disk = &disk;
  Counters counters(options);
  counters.lead();
  Storage& storage = counters.storage;
  storage.stop_checkpoints();
  storage.start_checkpoints([&, caller = std::this_thread::get_id()] {
    const Lsn redo = storage.log().appended();
    for (std::uint64_t page = 0; page < kPagesEvicted && std::this_thread::get_id() == caller;
         page += 2) {
      counters.add(PageId{page}, PageId{page + 1});
    }
    return Checkpoint{redo, std::to_string(raw(redo))};
  });
  storage.stop_checkpoints();
  ASSERT_TRUE(storage.checkpoint_now(kNever));
  EXPECT_GT(storage.tally().pages_written, kPagesEvicted / 2);
  EXPECT_FALSE(storage.room().wants_checkpoint());
}

}  // namespace
}  // namespace baton::pages
