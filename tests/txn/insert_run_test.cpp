// Inserts of many keys under one version.
#include <random>

#include "txn/harness.h"

namespace baton::txn {
namespace {

class InsertRunTest : public StoreTest {
 protected:
  // Returns how many calls it took.
  std::size_t insert_all(Client& client, const Rows& rows) {
    std::vector<Entry> entries;
    for (const auto& [key, value] : rows) {
      entries.push_back({key, value});
    }
    const View view = client.begin_statement(Intent::kWrite);
    std::size_t calls = 0;
    for (std::span<const Entry> rest = entries; !rest.empty(); ++calls) {
      const std::size_t count = client.insert_run(view, tree_, rest);
      EXPECT_GT(count, 0U);
      rest = rest.subspan(std::max<std::size_t>(count, 1));
    }
    return calls;
  }

  static Rows between(std::uint64_t first, std::uint64_t end) {
    Rows rows;
    for (std::uint64_t number = first; number < end; ++number) {
      rows[key_of(number) + "+"] = std::string(number % 40, 'v');
    }
    return rows;
  }
};

TEST_F(InsertRunTest, ReachesAReplicaAndOnlyLaterSnapshots) {
  fill(0, 3000);
  Client old(primary(), tree_, Isolation::kRepeatableRead);
  const Rows before = old.rows();
  Rows after = between(1000, 6000);
  Client loader(primary(), tree_);
  EXPECT_LT(insert_all(loader, after), after.size() / 20);
  loader.commit();
  catch_up();
  after.insert(before.begin(), before.end());
  EXPECT_TRUE(old.rows() == before);
  EXPECT_TRUE(Client(replica(), tree_).rows() == after);
}

TEST_F(InsertRunTest, LogsLittleBesideItsPackedLeavesAndStillKnowsEveryKey) {
  Rows rows;
  for (std::uint64_t number = 0; number < 20'000; ++number) {
    rows[key_of(number) + std::string(number % 500 == 7 ? number % 900 : 0, '\xFF')] = "value";
  }
  Client loader(primary(), tree_);
  const Lsn before = primary().log().appended();
  insert_all(loader, rows);
  EXPECT_LT(primary().log().appended() - before, 8 * rows.size());
  EXPECT_TRUE(loader.rows() == rows);
  loader.rollback();
  EXPECT_TRUE(Client(primary(), tree_).rows().empty());
}

TEST_F(InsertRunTest, LogsNoWideRowTwice) {
  std::mt19937 random(1);  // Nothing packs these, so whatever is logged again shows.
  for (const std::size_t width : {700, 1000, 1300, 1600}) {
    Rows rows;
    for (std::uint64_t number = 0; number < 1000; ++number) {
      std::ranges::generate(rows[key_of(width * 1000 + number)] = std::string(width, 'v'),
                            [&] { return static_cast<char>(random()); });
    }
    Client loader(primary(), tree_);
    const Lsn before = primary().log().appended();
    insert_all(loader, rows);
    EXPECT_LT(primary().log().appended() - before, rows.size() * (width + 45)) << width;
    loader.commit();
  }
}

TEST_F(InsertRunTest, IsUndoneByTheNextPrimary) {
  fill(0, 3000);
  const Rows before = Client(primary(), tree_).rows();
  Client loader(primary(), tree_);
  insert_all(loader, between(1000, 6000));
  loader.set(key_of(2000) + "+", "changed again");
  save();
  catch_up();
  log::Log& log = replica().log();
  log.wait_saved(log.lead(successor(log.last_epoch()), log::Log::Replicas::kNone), kNever,
                 runtime::Interruptible::kNo);
  replica().promote();
  Client next(replica(), tree_);
  EXPECT_EQ(next.set(key_of(1000) + "+", "waits for the rollback"), Outcome::kGone);
  next.commit();
  replica().clean_up();
  EXPECT_TRUE(next.rows() == before);
}

TEST_F(InsertRunTest, EveryKeyIsFoundInWhatWasADeadRange) {
  constexpr std::size_t kPadding = 500;  // So many leaves that their ranges are joined.
  fill(0, 3000, kPadding);
  Client old(primary(), tree_, Isolation::kRepeatableRead);
  old.rows();
  remove_range(0, 2900, kPadding);
  catch_up();
  for (Store* store : {&primary(), &replica()}) {
    EXPECT_EQ(Client(*store, tree_).rows().size(), 100U);  // It notes the dead leaves.
  }
  Client loader(primary(), tree_);
  insert_all(loader, {{key_of(1500, kPadding) + "a", ""}, {key_of(1500, kPadding) + "b", ""}});
  loader.commit();
  catch_up();
  const std::string last = key_of(1500, kPadding) + "b";
  for (Store* store : {&primary(), &replica()}) {
    Client reader(*store, tree_);
    EXPECT_EQ(scan_rows(reader.begin_statement(Intent::kRead), tree_, {last}).count(last), 1U);
  }
}

}  // namespace
}  // namespace baton::txn
