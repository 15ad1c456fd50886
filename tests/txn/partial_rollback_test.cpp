#include "base/schedule_point.h"
#include "txn/harness.h"

namespace baton::txn {
namespace {

using PartialRollbackTest = StoreTest;

TEST_F(PartialRollbackTest, DoesNotGoOverWhatAnEarlierOneUndid) {
  constexpr int kRounds = 200;
  Client client(primary(), tree_);
  client.put_new("kept", "row");
  int undone = 0;
  const ScheduleHook hook("undo.after_change", [&] { ++undone; });
  for (int round = 0; round < kRounds; ++round) {
    const Savepoint outer = client.savepoint();
    client.put_new(key_of(round), "outer");
    const Savepoint inner = client.savepoint();
    client.set("kept", "inner");
    client.rollback_to(inner, Rollback::kUser);
    ASSERT_EQ(client.get(key_of(round)), "outer");
    client.rollback_to(outer, Rollback::kUser);
  }
  EXPECT_EQ(undone, 2 * kRounds);
  client.commit();
  EXPECT_EQ(client.rows(), (Rows{{"kept", "row"}}));
}

}  // namespace
}  // namespace baton::txn
