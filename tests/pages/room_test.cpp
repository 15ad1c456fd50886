#include <future>
#include <thread>

#include "io/waiting_disk.h"
#include "pages/counters.h"
#include "runtime/wait_times.h"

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

// The merger has begun a batch when the disk fills, and writers take every frame that they may.
TEST(Room, AMergerLeavesTheLastFramesToReaders) {
  constexpr std::uint64_t kPages = 400;
  SimDisk sim;
  io::WaitingDisk disk(sim, [] { return io::Disk::kEndlessBytes; });
  StorageOptions options = tiny_storage(sim);
  options.disk = &disk;
  std::atomic<bool> is_held = false;
  std::atomic<int> pages_begun = 0;
  const ScheduleHook holds("merger.before_page", [&] {
    ++pages_begun;
    is_held.wait(true);
  });
  Counters counters(options);
  counters.lead();
  const auto add_to_all = [&](const auto& goes_on) {
    for (std::uint64_t page = 0; page < kPages && goes_on(); page += 2) {
      const Lsn position = counters.add(PageId{page}, PageId{page + 1});
      counters.storage.log().wait_saved(position, kNever, kUninterrupted);
    }
  };
  add_to_all([] { return true; });
  ASSERT_TRUE(counters.storage.checkpoint_now(kNever));
  is_held = true;
  for (const int before = pages_begun; pages_begun == before;) {
    add_to_all([&] { return pages_begun == before; });
  }

  counters.add(PageId{0}, PageId{1});
  sim.set_full(true);
  [[maybe_unused]] const auto checkpoint =
      std::async(std::launch::async, [&] { return counters.storage.checkpoint_now(kNever); });
  EXPECT_TRUE(eventually([&] { return disk.is_out_of_room(); }));
  for (std::uint64_t page = kPages; page < 2 * kPages; ++page) {
    if (counters.storage.room().must_wait()) {  // The evictor may still be letting some go.
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    } else {
      counters.storage.pool().create(PageId{page}).mark_for_writing();
    }
  }
  is_held = false;
  is_held.notify_all();
  std::this_thread::sleep_for(std::chrono::milliseconds(300));  // It takes whatever it will.
  auto reads = std::async(std::launch::async, [&] {
    for (std::uint64_t page = 0; page < kPages; ++page) {
      counters.count(PageId{page});
    }
  });
  EXPECT_EQ(reads.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  sim.set_full(false);
}

TEST(RoomDeathTest, NobodyIsDelayedUnderALatch) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  SimDisk sim;
  Counters counters(tiny_storage(sim));
  Room& room = counters.storage.room();
  {
    const WriteGuard latched = counters.storage.pool().write(PageId{1});
    EXPECT_DEATH(room.slow_down(Room::Holds::kNothing), "may not be delayed");
    EXPECT_DEATH(room.await(), "may not be delayed");
  }
  room.await();
}

// Such a primary used to sleep when it made a page, with a leaf latched.
TEST(Room, PageServersThatAreFarBehindHoldUpAWriterAtTheGateAndNowhereElse) {
  struct Behind : PageSource {
    void ask(std::span<const std::shared_ptr<Loan>> /*loans*/) override {}
    Lsn oldest_needed_log() const override { return Lsn{}; }
    Lsn pace_limit() const override { return looks_left-- > 0 ? Lsn{} : kAnyPosition; }
    mutable std::atomic<int> looks_left = 0;
  } servers;
  SimDisk sim;
  StorageOptions options = tiny_storage(sim);
  options.keeping = Keeping::kNothing;
  options.peers = &servers;
  Counters counters(options);
  counters.lead();
  servers.looks_left = 3;
  static_cast<void>(counters.storage.pool().create(PageId{1}));
  EXPECT_EQ(servers.looks_left, 3);
  counters.storage.room().slow_down(Room::Holds::kLocks);
  EXPECT_GT(counters.storage.tally().peer_delay_microseconds, 0);
  EXPECT_TRUE(runtime::wait_times().contains({"IPC", "PageServerReplay"}));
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
