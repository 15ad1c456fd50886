#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "io/waiting_disk.h"
#include "pages/counters.h"

namespace baton::pages {
namespace {

using namespace test;

TEST(OwnFiles, TheirCheckDoesNotWaitBehindACheckpointThatHasNoRoom) {
  SimDisk disk;
  io::WaitingDisk waiting(disk, [] { return io::Disk::kEndlessBytes; });
  StorageOptions options = tiny_storage(disk);
  options.disk = &waiting;
  Counters counters(options);
  counters.lead();
  counters.add(PageId{1}, PageId{2});

  const ScheduleHook fills("pages.commit.before_replace",
                           [&disk, once = std::make_shared<std::once_flag>()] {
                             std::call_once(*once, [&] { disk.set_full(true); });
                           });
  auto checkpoint =
      std::async(std::launch::async, [&] { return counters.storage.checkpoint_now(kNever); });
  while (!waiting.is_out_of_room()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  auto check = std::async(std::launch::async, [&] { return counters.storage.check_own_files(); });
  EXPECT_EQ(check.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  disk.set_full(false);
  EXPECT_THAT(check.get(), testing::ElementsAre(testing::HasSubstr("no room")));
  EXPECT_TRUE(checkpoint.get());
}

TEST(OwnFiles, TheLogIsCheckedWhileItsNextSegmentWaitsForRoom) {
  SimDisk disk;
  std::atomic<std::uint64_t> free = io::Disk::kEndlessBytes;
  io::WaitingDisk waiting(disk, [&free] { return free.load(); });
  StorageOptions options = tiny_storage(disk);
  options.disk = &waiting;
  Counters counters(options);
  counters.lead();
  log::Log& log = counters.storage.log();

  std::atomic<bool> needs_segment = false;
  const ScheduleHook notes("log.segment_missing", [&] { needs_segment = true; });
  free = 0;
  while (!needs_segment) {
    const Lsn end = counters.add(PageId{1}, PageId{2});
    while (!log.wait_durable(end, after(std::chrono::milliseconds(1))) && !needs_segment) {
    }
  }
  auto check = std::async(std::launch::async,
                          [&] { return log.check(counters.storage.last_checkpoint().redo); });
  EXPECT_EQ(check.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  free = io::Disk::kEndlessBytes;
  EXPECT_THAT(check.get(), testing::IsEmpty());
  EXPECT_TRUE(log.wait_durable(log.appended(), kNever));
}

}  // namespace
}  // namespace baton::pages
