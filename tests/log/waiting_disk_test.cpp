#include "io/waiting_disk.h"

#include <future>

#include "io/reserve.h"
#include "log/log_helpers.h"
#include "support/temp_dir.h"

namespace baton::log {
namespace {

using namespace test;

constexpr std::uint64_t kMargin = io::WaitingDisk::kMarginBytes;

class WaitingDiskTest : public testing::Test {
 protected:
  LogOptions options() {
    LogOptions options = small_log(simulated);
    options.disk = &disk;
    return options;
  }

  bool is_full() const { return !disk.allows(io::DiskUse::kNewData); }

  SimDisk simulated;
  std::atomic<std::uint64_t> room = 100 * kMargin;
  io::WaitingDisk disk{simulated, [this] { return room.load(); }};
};

TEST_F(WaitingDiskTest, IsFullWithinTheMarginAndUntilThereIsTwiceThat) {
  disk.create_folder("/folder");
  const auto file = disk.open("/folder/file", io::Disk::Create::kIfMissing);
  EXPECT_FALSE(is_full());
  room = kMargin - 1;
  file->resize(io::kBlockBytes);
  EXPECT_TRUE(is_full());
  room = kMargin + 1;
  EXPECT_TRUE(is_full());
  room = 2 * kMargin;
  EXPECT_FALSE(is_full());
}

TEST_F(WaitingDiskTest, ALogSavesNothingWithoutRoomAndEverythingAfterwards) {
  Log log(options(), kLogStart);
  log.lead(Epoch{1}, Log::Replicas::kNone);
  append_saved(log, "before");
  simulated.set_full(true);
  const Lsn position = log.append(RecordType::kWrite, "meanwhile");
  ASSERT_TRUE(eventually([&] { return is_full(); }));
  EXPECT_LT(log.saved(), position);
  simulated.set_full(false);
  EXPECT_TRUE(log.wait_saved(position, kNever, kUninterrupted));
  EXPECT_THAT(read_payloads(log), testing::ElementsAre("before", "meanwhile"));
  EXPECT_TRUE(eventually([&] { return !is_full(); }));
}

TEST_F(WaitingDiskTest, AWaitEndsWithTheErrorWhenTheNodeStops) {
  disk.create_folder("/folder");
  const auto file = disk.open("/folder/file", io::Disk::Create::kIfMissing);
  simulated.set_full(true);
  const io::Mapping block(io::kBlockBytes);
  auto writing =
      std::async(std::launch::async, [&] { file->write(0, block.first(io::kBlockBytes)); });
  ASSERT_TRUE(eventually([&] { return is_full(); }));
  disk.stop_waiting();
  EXPECT_THAT([&] { std::move(writing).share().get(); }, throws_state(sqlstate::kDiskFull));
}

TEST(Reserve, GoesOnlyToAFileThatItIsEnoughFor) {
  const baton::test::TempDir dir;
  io::fill_reserve(dir.path());
  const auto kept = [&] { return std::filesystem::file_size(dir.path() / "reserve"); };
  const std::uint64_t whole = kept();
  std::atomic<int> looks = 0;
  const auto free_bytes = [&] {
    ++looks;
    return whole - kept();
  };
  SimDisk simulated;
  io::WaitingDisk disk(simulated, free_bytes, dir.path());
  disk.create_folder("/folder");
  const auto large = disk.open("/folder/large", io::Disk::Create::kIfMissing);
  const auto small = disk.open("/folder/small", io::Disk::Create::kIfMissing);

  auto growing = std::async(std::launch::async, [&] { large->resize(whole); });
  EXPECT_TRUE(eventually([&] { return looks > 10; }));  // It has tried more than once.
  EXPECT_EQ(kept(), whole);
  small->resize(whole / 2);
  EXPECT_EQ(kept(), whole / 2);
  disk.stop_waiting();
  EXPECT_THAT([&] { std::move(growing).share().get(); }, throws_state(sqlstate::kDiskFull));
}

}  // namespace
}  // namespace baton::log
