#include "io/temporary_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "support/sql_state.h"
#include "support/temp_dir.h"

namespace baton::io {
namespace {

class TemporaryFileTest : public ::testing::Test {
 protected:
  static constexpr std::size_t kExtra = TemporaryFile::kChecksumBytes;

  // The file has no name, so this finds it among the process's open ones.
  runtime::Descriptor behind_its_back() const {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code gone;
      if (std::filesystem::read_symlink(entry, gone).parent_path() == folder_.path()) {
        return runtime::Descriptor(::open(entry.path().c_str(), O_RDWR | O_CLOEXEC));
      }
    }
    return runtime::Descriptor();
  }

  std::string read(std::uint64_t offset, const std::vector<std::size_t>& lengths) const {
    const std::size_t bytes = std::reduce(lengths.begin(), lengths.end());
    std::string room(bytes + lengths.size() * kExtra, '?');
    file_.read(offset, lengths, room);
    return room.substr(0, bytes);
  }

  test::TempDir folder_;
  TemporaryFile file_{folder_.path()};
};

TEST_F(TemporaryFileTest, GivesBackAnyRunOfBlocks) {
  std::mt19937 random(1);
  std::vector<std::string> blocks(1500);  // More than one system call takes.
  for (std::string& block : blocks) {
    block.assign(random() % 3 == 0 ? 0 : random() % 300, static_cast<char>(random()));
  }
  file_.write(100, std::vector<std::string_view>(blocks.begin(), blocks.end()));
  std::uint64_t offset = 100;
  for (std::size_t first = 0; first < blocks.size(); offset += blocks[first++].size() + kExtra) {
    std::vector<std::size_t> lengths;
    std::string joined;
    for (std::size_t i = first; i < std::min(first + 5, blocks.size()); ++i) {
      lengths.push_back(blocks[i].size());
      joined += blocks[i];
    }
    ASSERT_EQ(read(offset, lengths), joined);
  }
}

TEST_F(TemporaryFileTest, RefusesEveryChangedByte) {
  file_.write(0, std::vector<std::string_view>{"first", "", "third"});
  const runtime::Descriptor disk = behind_its_back();
  for (std::size_t at = 0; at < 10 + 3 * kExtra; ++at) {
    const auto flip = [&] {
      char byte = 0;
      ASSERT_EQ(::pread(disk.get(), &byte, 1, at), 1);
      byte ^= 1;
      ASSERT_EQ(::pwrite(disk.get(), &byte, 1, at), 1);
    };
    flip();
    EXPECT_EQ(test::state_of([&] { read(0, {5, 0, 5}); }), "XX001");
    flip();
    EXPECT_EQ(read(0, {5, 0, 5}), "firstthird");
  }
}

TEST_F(TemporaryFileTest, RefusesAHoleAndABlockFromElsewhere) {
  file_.write(4096, std::vector<std::string_view>{"block"});
  EXPECT_EQ(test::state_of([&] { read(0, {5}); }), "XX001");
  EXPECT_EQ(test::state_of([&] { read(0, {0}); }), "XX001");
  const runtime::Descriptor disk = behind_its_back();
  std::string stored(5 + kExtra, '?');
  ASSERT_EQ(::pread(disk.get(), stored.data(), stored.size(), 4096), std::ssize(stored));
  ASSERT_EQ(::pwrite(disk.get(), stored.data(), stored.size(), 0), std::ssize(stored));
  EXPECT_EQ(test::state_of([&] { read(0, {5}); }), "XX001");
}

}  // namespace
}  // namespace baton::io
