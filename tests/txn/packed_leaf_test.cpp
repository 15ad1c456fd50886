// Changes to a leaf that stays packed meanwhile.
#include "tree/page_format.h"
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
