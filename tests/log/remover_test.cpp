#include "io/remover.h"

#include "log/log_helpers.h"

namespace baton::log {
namespace {

using namespace test;

TEST(Remover, RemovesFilesOfAnySizeAndPassesOverMissingOnes) {
  SimDisk disk;
  disk.create_folder("/files");
  disk.open("/files/large", io::Disk::Create::kIfMissing)->resize(9 << 20);
  disk.open("/files/empty", io::Disk::Create::kIfMissing);
  disk.open("/files/kept", io::Disk::Create::kIfMissing);
  io::Remover remover(disk);
  for (const char* file : {"/files/missing", "/files/large", "/files/empty"}) {
    remover.add(file);
  }
  EXPECT_TRUE(eventually([&] { return disk.list("/files") == std::vector<std::string>{"kept"}; }));
}

TEST(Remover, ALogFinishesRemovingWhatACrashLeft) {
  SimDisk disk;
  const io::Disk::Path leftover = "/log/0000000000000000.old";
  disk.create_folder("/log");
  disk.open(leftover, io::Disk::Create::kIfMissing)->resize(io::kBlockBytes);
  const Log log(small_log(disk), kLogStart);
  EXPECT_TRUE(eventually([&] { return !disk.exists(leftover); }));
}

}  // namespace
}  // namespace baton::log
