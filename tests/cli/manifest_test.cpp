#include "cli/dump/manifest.h"

#include <gmock/gmock.h>

#include <fstream>

#include "io/private_file.h"
#include "support/temp_dir.h"

namespace baton::cli {
namespace {

Manifest sample() {
  return {.definitions = {.before_rows = {{"CREATE TABLE t (id int)", {{"public", "t"}}}}},
          .parts = {{.file = "000001.copy",
                     .table = "t",
                     .columns = "id",
                     .range = "id < 5",
                     .digest = {.rows = 4, .bytes = 8, .xxh3 = "0123456789abcdef"}}}};
}

TEST(Manifest, ComesBackAsItWasWritten) {
  const test::TempDir folder;
  write_manifest(DumpFolder({folder.path()}), sample());
  const Manifest read = read_manifest(DumpFolder({folder.path()}));
  EXPECT_EQ(read.definitions.before_rows, sample().definitions.before_rows);
  ASSERT_EQ(read.parts.size(), 1);
  EXPECT_EQ(read.parts[0].copy_target(), "t (id)");
  EXPECT_EQ(read.parts[0].digest, sample().parts[0].digest);
}

TEST(Manifest, AChangeToAnyByteIsRefused) {
  const test::TempDir folder;
  write_manifest(DumpFolder({folder.path()}), sample());
  const std::filesystem::path file = folder.path() / "manifest.json";
  const std::string whole = io::read_private_file(file);
  for (std::size_t at = 0; at < whole.size(); ++at) {
    std::string damaged = whole;
    damaged[at] ^= 1;
    std::ofstream(file) << damaged;
    EXPECT_THROW(read_manifest(DumpFolder({folder.path()})), std::runtime_error) << "byte " << at;
  }
}

TEST(Manifest, APartOutsideTheFolderIsRefused) {
  const test::TempDir folder;
  Manifest manifest = sample();
  manifest.parts[0].file = "../000001.copy";
  write_manifest(DumpFolder({folder.path()}), manifest);
  EXPECT_THAT([&] { read_manifest(DumpFolder({folder.path()})); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("outside")));
}

}  // namespace
}  // namespace baton::cli
