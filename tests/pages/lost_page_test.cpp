// A stored page that cannot be read, on a node that has nowhere else to get it from.
#include "log/file_format.h"
#include "pages/counters.h"
#include "pages/redo.h"

namespace baton::pages {
namespace {

using namespace test;

constexpr PageId kVictim{1};

class AbsentPeers final : public PageSource {
 public:
  void ask(std::span<const std::shared_ptr<Loan>> loans) override {
    for (const auto& loan : loans) {
      loan->error = SqlError(sqlstate::kIoError, "nobody answers");
      loan->answered.advance(1);
    }
  }
  Lsn oldest_needed_log() const override { return Lsn{UINT64_MAX}; }
  Lsn pace_limit() const override { return Lsn{UINT64_MAX}; }
};

enum class Peers : bool { kNone, kAbsent };

class LostPage : public testing::TestWithParam<Peers> {
 protected:
  LostPage() {
    options.peers = GetParam() == Peers::kAbsent ? &peers : nullptr;
    node.emplace(options);
    node->lead();
    node->add(kVictim, PageId{2});
    reopen();
  }

  void reopen() {
    EXPECT_TRUE(node->storage.checkpoint_now(kNever));
    node.emplace(options);
    node->lead();
  }
  // Replay meets a record that adds one to the page, and can or cannot describe that.
  void replay_a_change(bool described) {
    const log::Record record{log::RecordType::kWrite,
                             node->storage.log().append(log::RecordType::kWrite, ""), ""};
    Redo redo(node->storage.pool(), record);
    EXPECT_FALSE(redo.latch(kVictim, [&](std::string& change) {
      if (described) {
        ByteWriter(change).fixed(kVictim);
      }
    }));
  }
  void flip() {
    disk.tamper(slice, [](std::string& bytes) { bytes[io::kBlockBytes + 100] ^= 1; });
  }

  SimDisk disk;
  AbsentPeers peers;
  StorageOptions options = tiny_storage(disk);
  std::optional<Counters> node;
  const std::string slice = "/node/pages/" + log::numbered_name(0);
};

TEST_P(LostPage, ComesBackWithWhatItMissedWhenTheFaultPasses) {
  disk.set_unreadable(slice, io::kBlockBytes);
  EXPECT_THROW(node->count(kVictim), SqlError);
  replay_a_change(true);
  node->storage.borrower().look_again(kVictim);
  EXPECT_THROW(node->count(kVictim), SqlError);
  disk.set_unreadable(slice, std::nullopt);
  node->storage.borrower().look_again(kVictim);
  EXPECT_EQ(node->count(kVictim), 2U);
}

TEST_P(LostPage, KeepsWhatItMissedThroughARestart) {
  disk.set_unreadable(slice, io::kBlockBytes);
  replay_a_change(true);
  reopen();
  disk.set_unreadable(slice, std::nullopt);
  EXPECT_EQ(node->count(kVictim), 2U);
}

TEST_P(LostPage, ComesBackHoweverMuchItMissed) {
  constexpr std::uint64_t kChanges = 3 * ChangeQueues::kMostBytes / sizeof(PageId);
  const auto count_files = [&] { return disk.list("/node/pages").size(); };
  const std::size_t files = count_files();
  disk.set_unreadable(slice, io::kBlockBytes);
  for (int half = 0; half < 2; ++half) {
    for (std::uint64_t count = 0; count < kChanges / 2; ++count) {
      replay_a_change(true);
    }
    reopen();
  }
  EXPECT_GT(count_files(), files);
  disk.set_unreadable(slice, std::nullopt);
  node->storage.borrower().look_again(kVictim);
  node->add(kVictim, PageId{2});
  node->storage.pool().write(kVictim).mark_for_writing();
  reopen();
  EXPECT_EQ(node->count(kVictim), kChanges + 2);
  EXPECT_EQ(count_files(), files);
}

TEST_P(LostPage, NeverComesBackWithoutAChange) {
  flip();
  replay_a_change(false);
  flip();
  node->storage.borrower().look_again(kVictim);
  EXPECT_THROW(node->count(kVictim), SqlError);
  reopen();
  EXPECT_THROW(node->count(kVictim), SqlError);
  EXPECT_EQ(node->count(PageId{2}), 1U);
}

INSTANTIATE_TEST_SUITE_P(With, LostPage, testing::Values(Peers::kNone, Peers::kAbsent));

}  // namespace
}  // namespace baton::pages
