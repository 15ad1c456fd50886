#include "cluster/recovery/memory.h"

#include <gtest/gtest.h>

#include "io/private_file.h"
#include "support/temp_dir.h"

namespace baton::cluster {
namespace {

TEST(FolderMemory, ForgetsAllAfterAnyFlippedBitAndNeverRecallsAnotherValue) {
  const test::TempDir dir;
  const Record record{.revision = 17, .epoch = Epoch{5}, .primary = "a", .voters = {"a", "b"}};
  Memory(dir.path(), false).keep(record);
  ASSERT_EQ(Memory(dir.path(), true).at_start().record, record);
  const std::string sound = io::read_private_file(dir.path() / "membership");
  for (std::size_t at = 0; at < sound.size(); ++at) {
    std::string damaged = sound;
    damaged[at] ^= 1;
    io::write_private_file(dir.path() / "membership", damaged);
    EXPECT_EQ(Memory(dir.path(), true).at_start().record, Record{}) << damaged;
  }
}

TEST(FolderMemory, ReadsTheFileOfAReleaseThatKeptNoChecksum) {
  const test::TempDir dir;
  io::write_private_file(dir.path() / "membership", R"({"format":1,"folder":"f0","serial":9})");
  EXPECT_EQ(Memory(dir.path(), true).at_start().serial, 9U);
}

}  // namespace
}  // namespace baton::cluster
