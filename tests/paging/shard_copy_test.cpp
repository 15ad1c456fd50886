#include "paging/shard_copy.h"

#include "tree/page_map.h"
#include "txn/core.h"
#include "txn/harness.h"
#include "txn/lender.h"

namespace baton::txn {
namespace {

// Two page servers, of which the one that is behind answers whenever it can.
struct TwoLenders final : pages::PageSource {
  void ask(std::span<const std::shared_ptr<pages::Loan>> loans) override {
    for (const auto& loan : loans) {
      if (loan->page == damaged.load()) {
        loan->error = SqlError(sqlstate::kDataCorrupted, "damaged");
        loan->answered.advance(1);
      } else {
        (loan->needed.position <= reached ? behind : level).ask({&loan, 1});
      }
    }
  }
  Lsn oldest_needed_log() const override { return level.oldest_needed_log(); }
  Lsn pace_limit() const override { return level.pace_limit(); }

  Lender behind;
  Lender level;
  Lsn reached{};
  std::atomic<PageId> damaged{PageId{UINT64_MAX}};  // On both.
};

struct HasTwoLenders {
  TwoLenders source_;  // In a base, to outlive the stores.
};

// The replica is a third with no shards.
class ShardCopy : protected HasTwoLenders, public StoreTest {
 protected:
  static constexpr std::size_t kPadding = 500;

  void SetUp() override {
    start();
    fill(0, 1000, kPadding);
    StoreOptions options = options_;
    options.storage.dir = dir_.path() / "behind";
    behind_.emplace(options);
    std::string bytes;
    const Lsn saved = primary().log().saved();
    for (log::Log& log = behind_->log(); log.appended() < saved; bytes.clear()) {
      primary().log().read_bytes(log.appended(), saved, 1 << 20, bytes);
      log.append_bytes(log.appended(), bytes);
    }
    behind_->log().follow_saved(saved);
    ASSERT_TRUE(behind_->wait_published(saved, kNever));

    options_.storage.keeping = pages::Keeping::kShards;
    options_.storage.peers = &source_;
    source_.behind.lend_from(&*behind_);
    source_.level.lend_from(&primary());
    source_.reached = saved;
    catch_up();
    ASSERT_TRUE(replica().storage().checkpoint_now(kNever));
    replica().storage().holdings().release(pages::ShardSet::kAll, replica().log());
    restart_replica();
  }

  std::optional<Store> behind_;
};

TEST_F(ShardCopy, TakesEveryPageThatADamagedMapMayName) {
  source_.damaged = PageId{};
  paging::RebuildingPace pace;
  paging::copy_shards(replica(), pages::ShardSet::kAll, pace, [] { return false; });
  source_.behind.lend_from(nullptr);
  source_.level.lend_from(nullptr);
  restart_replica();
  catch_up();
  EXPECT_EQ(replica().storage().holdings().held(), pages::ShardSet::kAll);
  EXPECT_EQ(replica().storage().holdings().lost_pages(), std::vector{PageId{}});
  EXPECT_EQ(Client(replica(), tree_).rows(), Client(primary(), tree_).rows());
}

TEST(Impatience, GrowsOnlyWhileGivingWayDoesNotHelp) {
  using namespace std::chrono_literals;
  Deadline now{};
  paging::Impatience impatience(now);
  unsigned factor = 1;
  const auto mean_over = [&](Duration time, const auto& commits_suffer) {
    double sum = 0;
    for (const Deadline end = now + time; now < end; now += 100ms) {
      sum += factor = impatience.factor(commits_suffer(), now);
    }
    return sum / static_cast<double>(time / 100ms);
  };
  EXPECT_EQ(mean_over(15s, [] { return true; }), 1);
  mean_over(2min, [] { return true; });
  EXPECT_GT(mean_over(2min, [] { return true; }), 12);
  mean_over(25s, [&] { return factor > 1; });
  EXPECT_EQ(mean_over(2min, [&] { return factor > 1; }), 1);
}

// A checkpoint waits for the latch of a changed page, as it would for a slow disk.
class SlowlyStoredCopy : public ShardCopy {
 protected:
  std::future<void> copy_up_to_its_checkpoint() {
    catch_up();
    latched_ = replica().storage().pool().write(PageId{60000});
    latched_->mark_for_writing();
    const std::atomic<std::uint64_t>& checkpoints =
        replica().storage().tally().checkpoints_requested;
    const std::uint64_t before = checkpoints;
    auto copying = in_background([this] {
      paging::RebuildingPace pace;
      paging::copy_shards(replica(), pages::ShardSet::kAll, pace,
                          [this] { return gives_up_.load(); });
    });
    while (checkpoints == before) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return copying;
  }

  std::optional<pages::WriteGuard> latched_;
  std::atomic<bool> gives_up_ = false;
};

TEST_F(SlowlyStoredCopy, IsKeptHoweverLongThatTakes) {
  std::future<void> copying = copy_up_to_its_checkpoint();
  EXPECT_EQ(copying.wait_for(std::chrono::seconds(31)), std::future_status::timeout);
  latched_.reset();
  copying.get();
  EXPECT_EQ(replica().storage().holdings().held(), pages::ShardSet::kAll);
}

TEST_F(SlowlyStoredCopy, CanStillBeGivenUp) {
  std::future<void> copying = copy_up_to_its_checkpoint();
  gives_up_ = true;
  copying.get();
  EXPECT_EQ(replica().storage().holdings().held(), pages::ShardSet::kNone);
}

// Its replay stops after that page of a split.
class ShardCopyInASplit : public ShardCopy, public testing::WithParamInterface<int> {};

TEST_P(ShardCopyInASplit, MissesNoPageOfASplitThatIsBeingReplayed) {
  // Replay leaves the first page that is not cached until last, and that is to be the map.
  ASSERT_TRUE(Client(replica(), tree_).get(key_of(0, kPadding)));
  const tree::VersionStore& versions = replica().core().forest.versions;
  for (auto number = versions.begin(); number < versions.end(); ++number) {
    replica().storage().pool().read(tree::version_page_id(number));
  }
  Client writer(primary(), tree_);
  for (int extra = 0; extra < 10; ++extra) {
    ASSERT_TRUE(writer.put_new(key_of(0, kPadding) + std::to_string(extra), "extra"));
  }
  writer.commit();
  Gate within_split("replay.after_page_latch", GetParam());
  ship_log();
  within_split.wait_until_reached();
  auto copying = in_background([this] {
    paging::RebuildingPace pace;
    paging::copy_shards(replica(), pages::ShardSet::kAll, pace, [] { return false; });
  });
  EXPECT_EQ(copying.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
  within_split.resume();
  copying.get();
  catch_up();
  for (const PageId page : tree::pages_in_use(primary().storage().pool().write(PageId{}))) {
    const Lsn copied = replica().storage().pool().write(page).lsn();
    EXPECT_EQ(copied, primary().storage().pool().write(page).lsn()) << raw(page);
  }
}

INSTANTIATE_TEST_SUITE_P(AtEachPage, ShardCopyInASplit, testing::Range(0, 4));

}  // namespace
}  // namespace baton::txn
