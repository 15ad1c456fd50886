#include "io/sectors.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "io/disk.h"
#include "support/temp_dir.h"

namespace baton::io {
namespace {

TEST(Sectors, AreSmallOnlyIfTheDiskSaysSo) {
  const test::TempDir dir;
  const std::filesystem::path disk = dir.path() / "sda";
  std::filesystem::create_directories(disk / "queue");
  std::filesystem::create_directories(disk / "sda1");
  EXPECT_FALSE(has_small_physical_sectors(disk));
  for (const int bytes : {4096, 512}) {
    std::ofstream(disk / "queue/physical_block_size") << bytes << '\n';
    EXPECT_EQ(has_small_physical_sectors(disk), bytes == 512);
    EXPECT_EQ(has_small_physical_sectors(disk / "sda1"), bytes == 512);
  }
}

TEST(Sectors, AreNotWrittenAloneOnADiskWithLargerOnes) {
  const test::TempDir dir;
  const auto file = system_disk().open(dir.path() / "file", Disk::Create::kIfMissing);
  struct stat status{};
  ASSERT_EQ(fstat(file->descriptor(), &status), 0);
  if (has_small_physical_sectors(
          fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev)))) {
    GTEST_SKIP() << "this disk's are small";
  }
  EXPECT_FALSE(file->can_write_sectors());
}

}  // namespace
}  // namespace baton::io
