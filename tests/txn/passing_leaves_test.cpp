// Long scans that read leaves from the disk without caching them.
#include "txn/harness.h"
#include "txn/stripes.h"

namespace baton::txn {
namespace {

class PassingLeavesTest : public StoreTest {
 protected:
  static constexpr std::size_t kPadding = 400;
  static constexpr std::uint64_t kRows = 2000;

  void SetUp() override {
    options_.storage.packing = pages::Packing::kAlways;
    options_.storage.memory_bytes = 2 << 20;
    start();
    fill(0, kRows, kPadding);
    catch_up();
    ASSERT_TRUE(replica().storage().checkpoint_now(kNever));
    restart_replica();
    catch_up();
  }

  // With blank pages.
  void fill_pool() {
    pages::BufferPool& pool = replica().storage().pool();
    for (std::uint64_t other = 0; !pool.bypass().is_in_use(); ++other) {
      pool.read(PageId{100000 + other});
    }
  }

  void change(std::string_view key) {
    Client writer(primary(), tree_);
    ASSERT_EQ(writer.set(key, "changed"), Outcome::kDone);
    writer.commit();
    catch_up();
  }
};

TEST_F(PassingLeavesTest, HaveTheirQueuedChanges) {
  for (std::uint64_t row = 0; row < kRows; row += 100) {
    change(key_of(row, kPadding));
  }
  fill_pool();
  for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
    EXPECT_EQ(Client(replica(), tree_).rows(direction), Client(primary(), tree_).rows(direction));
  }
  EXPECT_GT(replica().counters().at("pages_passed"), 0U);
}

TEST_F(PassingLeavesTest, DoNotMakeAStripeSteadyThatChangedAfterTheyWereRead) {
  fill_pool();
  const Rows rows = Client(primary(), tree_).rows(Direction::kForward);
  Client reader(replica(), tree_);
  const View view = reader.begin_statement(Intent::kRead);
  const Stripes stripes(view.of(tree_));
  Scan scan(view.of(tree_), {}, Direction::kForward);
  for (std::optional<std::string> lower = ""; lower;) {
    change(rows.lower_bound(*lower)->first);
    const Stripe stripe = stripes.at(*lower).value();
    scan.pause_at(lower = stripe.upper);
    while (!scan.next(kRows).empty()) {
    }
    stripes.note_read(stripe, scan);
    EXPECT_FALSE(stripes.if_steady(stripe));
  }
  EXPECT_GT(replica().counters().at("pages_passed"), 0U);
}

}  // namespace
}  // namespace baton::txn
