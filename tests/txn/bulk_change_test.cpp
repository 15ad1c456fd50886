// What rolling back and cleaning up after many changes costs, counted in log and in leaves.
#include "txn/core.h"
#include "txn/harness.h"

namespace baton::txn {
namespace {

constexpr std::uint64_t kBulkRows = 20'000;

std::uint64_t scattered(std::uint64_t step) { return step * 7919 % kBulkRows; }

class BulkChangeTest : public StoreTest {
 protected:
  std::size_t count_records(const std::function<void()>& action) {
    log::Log& log = primary().log();
    log::Reader reader(log, log.appended());
    action();
    const Lsn end = log.appended();
    log.wait_saved(end, kNever, runtime::Interruptible::kNo);
    std::size_t records = 0;
    while (const std::size_t more = reader.next(end).size()) {
      records += more;
    }
    return records;
  }
};

TEST_F(BulkChangeTest, ARollbackChangesALeafOnceForManyRows) {
  fill(0, kBulkRows / 2);
  Client client(primary(), tree_);
  const Rows before = client.rows();
  for (std::uint64_t step = 0; step < kBulkRows; ++step) {
    const std::uint64_t number = scattered(step);
    if (number >= kBulkRows / 2) {
      client.put_new(key_of(number), "new");
    }
    number % 2 == 0 ? client.set(key_of(number), "") : client.remove(key_of(number));
  }
  EXPECT_LT(count_records([&] { client.rollback(); }), kBulkRows / 10);
  EXPECT_TRUE(client.rows() == before);
  catch_up();
  EXPECT_TRUE(Client(replica(), tree_).rows() == before);
}

TEST_F(BulkChangeTest, ARollbackSplitsLeavesThatOthersFilledMeanwhile) {
  constexpr std::uint64_t kWideRows = 200;
  Client shrinker(primary(), tree_);
  for (std::uint64_t number = 0; number < kWideRows; ++number) {
    shrinker.put_new(key_of(number), std::string(3000, 'w'));
  }
  shrinker.commit();
  Rows expected = shrinker.rows();
  Client filler(primary(), tree_);
  for (std::uint64_t number = 0; number < kWideRows; ++number) {
    shrinker.set(key_of(number), "narrow");
    const std::string key = key_of(number) + "+";
    filler.put_new(key, expected[key] = std::string(3000, 'f'));
  }
  filler.commit();
  shrinker.rollback();
  EXPECT_TRUE(shrinker.rows() == expected);
}

TEST_F(BulkChangeTest, CleanupVisitsALeafOnceForManyScatteredDeletes) {
  fill(0, kBulkRows);
  primary().clean_up();
  const std::uint64_t leaves = allocated_pages();
  Client client(primary(), tree_);
  for (std::uint64_t step = 0; step < kBulkRows; ++step) {
    client.remove(key_of(scattered(step)));
  }
  client.commit();
  std::uint64_t visits = 0;
  const ScheduleHook hook("cleanup.before_leaf", [&] { ++visits; });
  primary().clean_up();
  EXPECT_GT(visits, leaves / 2);
  EXPECT_LT(visits, 2 * leaves);
  EXPECT_EQ(allocated_pages(), 1U);
}

class LargeIndexTest : public StoreTest {
 protected:
  LargeIndexTest() { options_.storage.memory_bytes = 16 << 20; }
};

TEST_F(LargeIndexTest, CleanupVisitsFewLeavesAndStillGivesTheSpaceBack) {
  constexpr std::uint64_t kEntries = 45'000;
  constexpr std::uint64_t kStride = 50;  // More than a leaf holds.
  const auto key = [](std::uint64_t number) { return key_of(number) + std::string(350, 'k'); };
  Client client(primary(), tree_);
  for (std::uint64_t number = 0; number < kEntries; ++number) {
    client.put_new(key(number), "8");
  }
  client.commit();
  primary().clean_up();
  const std::uint64_t leaves = allocated_pages();
  std::uint64_t visits = 0;
  const ScheduleHook hook("cleanup.before_leaf", [&] { ++visits; });
  for (const bool is_sparse : {true, false}) {
    for (std::uint64_t number = 0; number < kEntries; ++number) {
      if ((number % kStride == 0) == is_sparse) {
        client.remove(key(number));
      }
    }
    client.commit();
    primary().clean_up();
    EXPECT_LT(visits, is_sparse ? kEntries / kStride / 2 : 3 * leaves);
  }
  EXPECT_LT(allocated_pages(), leaves / 50);
  EXPECT_TRUE(client.rows().empty());
}

}  // namespace
}  // namespace baton::txn
