// Changes to a leaf that stays packed meanwhile.
#include "pages/copy_chunks.h"
#include "tree/descent.h"
#include "tree/page_format.h"
#include "txn/core.h"
#include "txn/harness.h"

namespace baton::txn {
namespace {

class PackedLeafTest : public StoreTest {
 protected:
  void SetUp() override {
    options_.storage.packing = pages::Packing::kAlways;
    start();
  }
};

// The piece of memory that an overlay gets may be larger than any overlay is allowed to be.
TEST_F(PackedLeafTest, AScanSeesEveryChangeAsTheOverlayGrowsToItsLimit) {
  Client client(primary(), tree_);
  Rows expected;
  for (std::uint64_t row = 0; row < 500; ++row) {
    ASSERT_TRUE(client.put_new(key_of(row), expected[key_of(row)] = std::string(40, 'a')));
  }
  for (const char letter : {'b', 'c'}) {
    for (std::uint64_t row = 0; row < 250; ++row) {
      ASSERT_EQ(client.set(key_of(row), expected[key_of(row)] = std::string(40, letter)),
                Outcome::kDone);
      ASSERT_TRUE(client.rows() == expected) << row;
    }
  }
  EXPECT_GT(primary().storage().tally().pages_unpacked, 0U);
}

TEST_F(PackedLeafTest, OldStampsSettleAlikeOnEveryNodeAndKeepTheirWriters) {
  constexpr std::uint64_t kRows = 600;
  const auto stamp_of = [&](Store& store, std::uint64_t row) {
    tree::Stamp stamp;
    std::string value;
    tree::read_entry(store.core().forest, tree_, key_of(row), stamp, value);
    return stamp;
  };
  const auto set_every = [&](std::uint64_t step, char letter) {
    for (std::uint64_t row = 0; row < kRows; row += step) {
      Client client(primary(), tree_);
      ASSERT_EQ(client.set(key_of(row), std::string(40, letter)), Outcome::kDone);
      client.commit();
    }
  };
  fill(0, kRows);
  set_every(1, 'a');
  const tree::Stamp first = stamp_of(primary(), 301);
  ASSERT_NE(first.previous, tree::VersionAddress{});
  Client reader(primary(), tree_, Isolation::kRepeatableRead);
  const Rows before = reader.rows();
  set_every(5, 'b');
  primary().clean_up();
  set_every(2, 'c');
  catch_up();

  // The primary's leaves are unpacked and packed again, and the replica's only unpacked.
  for (std::uint64_t row = 0; row < kRows; row += 20) {
    const PageId leaf = tree::guess_leaf(primary().core().forest, tree_, key_of(row)).value();
    const auto fingerprint_on = [&](Store& store) {
      return pages::fingerprint_of(&tree::page_format(), store.storage().pool().read(leaf).data());
    };
    fingerprint_on(primary());
    stamp_of(primary(), row);
    EXPECT_EQ(fingerprint_on(primary()), fingerprint_on(replica()));
  }
  EXPECT_EQ(stamp_of(primary(), 301).writer, first.writer);
  EXPECT_EQ(stamp_of(primary(), 301).previous, tree::VersionAddress{});
  EXPECT_TRUE(reader.rows() == before);
  EXPECT_TRUE(Client(replica(), tree_).rows() == Client(primary(), tree_).rows());
}

// Such a page has no header. Its number there could pass for the tag of a row that was forgotten.
TEST(Forms, AScratchPageIsLeftAlone) {
  pages::Frames frames(64, &tree::page_format());
  pages::Tally tally;
  pages::Forms forms(frames, pages::Packing::kAlways, io::system_disk(), tally);
  pages::Frame& frame = *frames.try_take_free();
  ASSERT_TRUE(frames.insert(frame, pages::kFirstScratchPage));
  const std::string before(pages::kPageBytes, 'x');
  before.copy(frame.data(), before.size());
  EXPECT_FALSE(forms.try_pack(frame));
  EXPECT_TRUE(std::string_view(frame.data(), before.size()) == before);
}

}  // namespace
}  // namespace baton::txn
