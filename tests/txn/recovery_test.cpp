// Transactions that the log leaves unfinished. A replica is promoted while they are still open on
// the primary, which is what a crash leaves too.
#include <absl/time/clock.h>

#include "txn/core.h"
#include "txn/harness.h"

namespace baton::txn {
namespace {

class RecoveryTest : public StoreTest {
 protected:
  void promote_replica() {
    log::Log& log = replica().log();
    const Lsn first = log.lead(successor(log.last_epoch()), log::Log::Replicas::kNone);
    log.wait_saved(first, kNever, runtime::Interruptible::kNo);
    replica().promote();
  }

  void scribble(Client& client) {
    for (std::uint64_t number = 0; number < 3000; ++number) {
      number % 2 == 0 ? client.set(key_of(number), "scribbled") : client.remove(key_of(number));
      client.put_new(key_of(number) + "+", "scribbled");
    }
    client.create_tree();
    save();
    catch_up();
  }
};

TEST_F(RecoveryTest, ANewPrimaryOpensBeforeItRollsBack) {
  fill(0, 3001);
  const Rows before = Client(primary(), tree_).rows();
  Client unfinished(primary(), tree_);
  scribble(unfinished);

  Gate undoing("undo.after_change");
  promote_replica();
  undoing.wait_until_reached();
  Client client(replica(), tree_);
  EXPECT_TRUE(client.rows() == before);
  EXPECT_EQ(client.set(key_of(3000), "3000"), Outcome::kDone);
  EXPECT_EQ(client.lock_row(key_of(0), LockMode::kUpdate, WaitPolicy::kNoWait), Outcome::kDone);
  EXPECT_TRUE(client.rows() == before);
  undoing.resume();
  EXPECT_EQ(client.set(key_of(0), "0"), Outcome::kDone);
  client.commit();
  EXPECT_TRUE(client.rows() == before);
}

TEST_F(RecoveryTest, ChangesFromBeforeTheCheckpointAndAHalfDoneRollbackAreUndone) {
  fill(0, 3001);
  const Rows before = Client(primary(), tree_).rows();
  Client unfinished(primary(), tree_);
  scribble(unfinished);
  {
    Gate halfway("undo.after_change", 2500);
    auto rollback = in_background([&] { unfinished.rollback(); });
    halfway.wait_until_reached();
    save();
    catch_up();
    halfway.resume();
    rollback.get();
  }
  ASSERT_TRUE(replica().storage().checkpoint_now(kNever));
  restart_replica();
  promote_replica();
  Client client(replica(), tree_);
  EXPECT_EQ(client.lock_row(key_of(0), LockMode::kUpdate), Outcome::kDone);
  client.commit();
  replica().clean_up();
  EXPECT_TRUE(client.rows() == before);
}

TEST_F(RecoveryTest, APausedPrimaryLeavesALargeRollbackToItselfLaterOrToTheNextPrimary) {
  fill(0, 3001);
  const Rows before = Client(primary(), tree_).rows();
  Client unfinished(primary(), tree_);
  scribble(unfinished);
  primary().pause_chores(true);
  unfinished.rollback();
  EXPECT_EQ(primary().open_writers().size(), 1);
  save();
  catch_up();
  promote_replica();
  primary().pause_chores(false);
  for (Store* store : {&primary(), &replica()}) {
    Client client(*store, tree_);
    EXPECT_EQ(client.lock_row(key_of(0), LockMode::kUpdate), Outcome::kDone);
    EXPECT_TRUE(client.rows() == before);
  }
}

// The first change is a base, on a page that is newer than the second change's.
TEST_F(RecoveryTest, ChangesToOneRowOnBothShelvesAreUndone) {
  options_.old_snapshot_transactions = 0;
  restart_primary();
  fill(0, 1);
  Client unfinished(primary(), tree_);
  unfinished.set(key_of(0), "1");
  unfinished.set(key_of(0), "2");
  save();
  catch_up();
  promote_replica();
  Client client(replica(), tree_);
  EXPECT_EQ(client.lock_row(key_of(0), LockMode::kUpdate), Outcome::kDone);
  EXPECT_EQ(client.get(key_of(0)), "0");
}

TEST_F(RecoveryTest, ReadersCarryOnThroughPromotionAndCountersSurvive) {
  fill(0, 10);
  Client(primary(), tree_).write_counter("sequence", "1024");
  save();
  catch_up();
  Client reader(replica(), tree_, Isolation::kRepeatableRead);
  const Rows before = reader.rows();
  EXPECT_EQ(state_of([&] { Client(replica(), tree_).set(key_of(0), "x"); }), "25006");
  promote_replica();
  Client writer(replica(), tree_);
  writer.remove(key_of(0));
  writer.commit();
  replica().clean_up();
  EXPECT_EQ(reader.rows(), before);
  std::string counter;
  EXPECT_TRUE(writer.read_counter("sequence", counter));
  EXPECT_EQ(counter, "1024");
}

TEST_F(RecoveryTest, ACommitsTimeIsInItsRecordAndOnEveryNode) {
  const std::int64_t before = absl::ToUnixMicros(absl::Now() - absl::Seconds(1));
  const Lsn start = primary().log().appended();
  fill(0, 1);
  const std::int64_t time = primary().last_commit_time();
  EXPECT_GT(time, before);
  EXPECT_LT(time, absl::ToUnixMicros(absl::Now() + absl::Seconds(1)));
  {
    log::Reader reader(primary().log(), start);
    const log::Record commit = reader.next(primary().published()).back();
    ASSERT_EQ(commit.type, log::RecordType::kCommit);
    EXPECT_EQ(decode_ending(commit).commit_time, time);
  }
  Client(primary(), tree_).set(key_of(0), "rolled back");
  save();
  catch_up();
  EXPECT_EQ(replica().last_commit_time(), time);
  ASSERT_TRUE(primary().storage().checkpoint_now(kNever));
  restart_primary();
  EXPECT_EQ(primary().last_commit_time(), time);
}

TEST_F(RecoveryTest, CommitTimesFollowAClockThatIsPutRight) {
  const std::int64_t tomorrow = absl::ToUnixMicros(absl::Now() + absl::Hours(24));
  const TxnId id = primary().core().order.assign_id();
  primary().log().append(log::RecordType::kCommit, encode_ending({id, {}, false, tomorrow}));
  restart_primary();
  const std::int64_t before = absl::ToUnixMicros(absl::Now() - absl::Seconds(1));
  fill(0, 1);
  EXPECT_GT(primary().last_commit_time(), before);
  EXPECT_LT(primary().last_commit_time(), absl::ToUnixMicros(absl::Now() + absl::Seconds(1)));
}

TEST_F(RecoveryTest, AnIdThatWasShownKeepsItsMeaningAfterAFailover) {
  fill(0, 1);
  const TxnId never_shown = primary().core().order.published()->xmin();
  fill(1, 2);
  Client kept(primary(), tree_);
  Client undone(primary(), tree_);
  Client open(primary(), tree_);
  Client idle(primary(), tree_);
  const std::array ids{kept.show_id(), undone.show_id(), open.show_id(), idle.show_id()};
  kept.commit();
  undone.rollback();
  open.set(key_of(0), "lost");
  idle.await_saved(Reveals::kContents);
  save();
  catch_up();
  Client asker(replica(), tree_);
  EXPECT_EQ(asker.fate_of(ids[2]), Fate::kInProgress);

  promote_replica();
  EXPECT_GT(asker.show_id(), ids[3]);
  while (asker.fate_of(ids[2]) == Fate::kInProgress || asker.fate_of(ids[3]) == Fate::kInProgress) {
    std::this_thread::yield();
  }
  EXPECT_EQ(asker.fate_of(ids[0]), Fate::kCommitted);
  EXPECT_EQ(asker.fate_of(ids[1]), Fate::kAborted);
  EXPECT_EQ(asker.fate_of(ids[2]), Fate::kAborted);
  EXPECT_EQ(asker.fate_of(ids[3]), Fate::kAborted);
  EXPECT_EQ(asker.fate_of(never_shown), Fate::kUnknown);
}

TEST_F(RecoveryTest, AFateThatHasBeenOverwrittenIsUnknown) {
  Client client(primary(), tree_);
  const TxnId kept = client.show_id();
  client.commit();
  const TxnId undone = client.show_id();
  client.rollback();
  mark_as_aborted(primary().core(), TxnId{raw(kept) + (1 << 26)});
  EXPECT_EQ(client.fate_of(kept), Fate::kUnknown);
  EXPECT_EQ(client.fate_of(undone), Fate::kUnknown);
}

}  // namespace
}  // namespace baton::txn
