// Who gets a row, and in which order, when stamps, partial rollbacks and upgrades meet.
#include "runtime/scheduler.h"
#include "txn/core.h"
#include "txn/harness.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;
using Result = LockTable::Result;

class RowLockTest : public StoreTest {
 protected:
  void SetUp() override {
    start();
    fill(0, 4);
  }

  // Gets as far as to enter the open writer of `a_`, which then rolls back to a later savepoint.
  template <typename Action>
  auto across_a_partial_rollback(Client& writer, Action action) {
    const Savepoint savepoint = writer.savepoint();
    Gate entered("row.holder_entered");
    Gate queued("row.before_wait");
    auto result = in_background(std::move(action));
    entered.wait_until_reached();
    writer.rollback_to(savepoint, Rollback::kUser);
    entered.resume();
    while (!queued.reached() && result.wait_for(1ms) == std::future_status::timeout) {
    }
    EXPECT_TRUE(queued.reached()) << "it got past the writer";
    return result;
  }

  const std::string a_ = key_of(0);
  const std::string b_ = key_of(1);
};

TEST_F(RowLockTest, NobodyQueuesBehindAHolderThatOnlyNeedsItsTurn) {
  std::atomic<int> waits = 0;
  const ScheduleHook hook("row.before_wait", [&] { ++waits; });
  Client holder(primary(), tree_);
  Client next(primary(), tree_);
  {
    runtime::Scheduler scheduler(1);
    scheduler.spawn([&] {
      EXPECT_EQ(holder.set(a_, "first"), Outcome::kDone);
      bool has_asked = false;
      scheduler.spawn([&] {
        has_asked = true;
        EXPECT_EQ(next.set(a_, "second"), Outcome::kDone);
        next.commit();
      });
      while (!has_asked) {  // NOLINT(bugprone-infinite-loop): the other fiber sets it.
        runtime::yield();
      }
      holder.commit();
    });
  }
  EXPECT_EQ(waits, 0);
  EXPECT_EQ(Client(primary(), tree_).get(a_), "second");
}

TEST_F(RowLockTest, APartialRollbackLetsNoWriterPastAKeptRow) {
  Client writer(primary(), tree_);
  writer.set(a_, "never committed");
  auto other = across_a_partial_rollback(writer, [&] {
    Client client(primary(), tree_);
    client.set(a_, "committed");
    client.commit();
  });
  writer.rollback();
  other.get();
  EXPECT_EQ(writer.get(a_), "committed");
}

TEST_F(RowLockTest, APartialRollbackLetsNoLockerPastAKeptRow) {
  for (const LockMode mode : {LockMode::kKeyShare, LockMode::kShare, LockMode::kUpdate}) {
    Client writer(primary(), tree_);
    writer.remove(a_);
    auto other = across_a_partial_rollback(
        writer, [&] { return Client(primary(), tree_).lock_row(a_, mode); });
    writer.rollback();
    EXPECT_EQ(other.get(), Outcome::kDone);
  }
}

TEST_F(RowLockTest, AStampOutlastsItsWritersExplicitLock) {
  Client writer(primary(), tree_);
  writer.set(a_, "never committed");
  const Savepoint savepoint = writer.savepoint();
  writer.lock_row(a_, LockMode::kUpdate);
  Gate entered("row.holder_entered");
  auto other = in_background([&] {
    Client client(primary(), tree_);
    client.set_lock_timeout(1ms);
    return state_of([&] { client.lock_row(a_, LockMode::kShare); });
  });
  entered.wait_until_reached();
  writer.rollback_to(savepoint, Rollback::kUser);
  entered.resume();
  EXPECT_EQ(other.get(), "55P03");
}

TEST_F(RowLockTest, AnUpdateOfARowNewerThanItsViewIsNoLockOnTheKey) {
  Client closer(primary(), tree_);
  Client payer(primary(), tree_);
  {
    const View view = closer.begin_statement(Intent::kWrite);
    payer.put_new("new", "0");
    payer.commit();
    ASSERT_EQ(payer.lock_row("new", LockMode::kKeyShare), Outcome::kDone);
    std::string unused;
    ASSERT_EQ(closer.update(view, tree_, "new", "1", Basis::kNewest, unused), Outcome::kDone);
  }
  EXPECT_EQ(Client(primary(), tree_).lock_row("new", LockMode::kKeyShare, WaitPolicy::kNoWait),
            Outcome::kDone);
  closer.set_lock_timeout(1ms);
  EXPECT_EQ(state_of([&] { closer.remove("new"); }), "55P03");
}

TEST_F(RowLockTest, AnUpdateOfItsOwnNewRowKeepsTheKeyLocked) {
  Client writer(primary(), tree_);
  writer.remove(a_);
  writer.put_new(a_, "another");
  writer.set(a_, "changed");
  EXPECT_EQ(Client(primary(), tree_).lock_row(a_, LockMode::kKeyShare, WaitPolicy::kNoWait),
            Outcome::kBusy);
}

TEST_F(RowLockTest, AnInsertWaitsForAWriterAndNotForThoseQueuedBehindIt) {
  Client writer(primary(), tree_);
  writer.set(a_, "1");
  Client locker(primary(), tree_);
  Gate locker_queued("row.before_wait");
  auto locked = in_background([&] { return locker.lock_row(a_, LockMode::kUpdate); });
  locker_queued.wait_until_reached();
  locker_queued.resume();
  Client inserter(primary(), tree_);
  inserter.set_lock_timeout(60s);
  auto inserted = in_background([&] { return inserter.put_new(a_, "2"); });
  while (!inserter.is_waiting()) {
    std::this_thread::yield();
  }
  writer.commit();
  locked.get();
  EXPECT_FALSE(inserted.get());
}

TEST_F(RowLockTest, WaitersKeepTheirOrderThroughAPartialRollback) {
  Client holder(primary(), tree_);
  holder.set(a_, "");
  const Savepoint savepoint = holder.savepoint();
  std::vector<std::future<void>> waiters;
  for (const char* name : {"1", "2", "3"}) {
    Gate queued("row.before_wait");
    waiters.push_back(in_background([&, name] {
      Client client(primary(), tree_);
      client.lock_row(a_, LockMode::kUpdate);
      client.set(a_, *client.get(a_) + name);
      client.commit();
    }));
    queued.wait_until_reached();
  }
  {
    Gate queued_again("row.before_wait");
    holder.rollback_to(savepoint, Rollback::kUser);
    queued_again.wait_until_reached();
  }
  holder.commit();
  waiters.clear();
  EXPECT_EQ(holder.get(a_), "123");
}

TEST_F(RowLockTest, SkippingALockedRowLeavesNothingInTheLockTable) {
  Client writer(primary(), tree_);
  writer.set(a_, "taken");
  EXPECT_EQ(Client(primary(), tree_).lock_row(a_, LockMode::kUpdate, WaitPolicy::kSkipLocked),
            Outcome::kBusy);
  Locker probe;
  Grant grant;
  EXPECT_EQ(
      primary().core().locks.request(
          probe,
          {.name = {tree_, a_}, .mode = LockMode::kUpdate, .may_wait = false, .will_stamp = true},
          grant),
      Result::kNotNeeded);
}

// Each writer outlasts a second, and the next begins before it ends.
class SlowWritersTest : public RowLockTest {
 protected:
  // What becomes of a schema change's lock, beside writers that always overlap.
  std::string lock_among_writers(Duration each) {
    std::atomic<bool> done = false;
    std::vector<std::future<void>> writers;
    for (int number = 0; number < 3; ++number) {
      writers.push_back(in_background([&] {
        for (Client writer(primary(), tree_); !done; writer.commit()) {
          writer.lock_table(7, TableLock::kWrite);
          std::this_thread::sleep_for(done ? 0ms : each);
        }
      }));
      std::this_thread::sleep_for(each / 3);
    }
    Client ddl(primary(), tree_);
    ddl.set_lock_timeout(60s);
    std::string state = state_of([&] { ddl.lock_table(7, TableLock::kExclusive); });
    done = true;
    ddl.commit();
    return state;
  }
};

TEST_F(SlowWritersTest, ATableLockGetsItsTurn) { EXPECT_EQ(lock_among_writers(1800ms), "none"); }

TEST_F(SlowWritersTest, ItDoesNotStandAsideForAHolderThatIsNotInItsWay) {
  Client dump(primary(), tree_);
  dump.lock_table(7, TableLock::kAccessShare);
  EXPECT_EQ(lock_among_writers(300ms), "none");
}

// In this thread's own time, so that load changes nothing.
TEST(LongQueue, ADeadlockCheckDoesNotWalkIt) {
  const auto least_cost = [](const auto& work) {
    const auto used = [] {
      timespec time{};
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
      return time.tv_sec * 1s + time.tv_nsec * 1ns;
    };
    Duration least = Duration::max();
    for (int attempt = 0; attempt < 3; ++attempt) {
      const auto before = used();
      work();
      least = std::min<Duration>(least, used() - before);
    }
    return least;
  };
  std::vector<Locker> lockers(1'000'000);
  LockTable locks;
  const LockName row{TreeId{9}, "row"};
  Grant grant;
  for (Locker& each : lockers) {
    locks.request(each, {row, &each == &lockers[1] ? LockMode::kUpdate : LockMode::kKeyShare},
                  grant);
  }
  Locker last;
  const Duration walk = least_cost([&] { EXPECT_FALSE(locks.is_in_the_way(last)); });
  const Duration wait = least_cost([&] {
    ASSERT_EQ(locks.request(last, {row, LockMode::kKeyShare}, grant), Result::kQueued);
    EXPECT_EQ(state_of([&] { locks.wait(last, grant, {after(500ms)}); }), "55P03");
  });
  EXPECT_LT(wait.count(), walk.count() / 4);
}

// Requests are made and withdrawn by hand, so that no test here depends on who wakes when.
class LockQueueTest : public testing::Test {
 protected:
  struct Session {
    Locker locker;
    std::vector<Grant> grants;
  };

  Result ask(Session& session, LockMode mode) {
    return locks_.request(session.locker, {{TreeId{9}, "row"}, mode},
                          session.grants.emplace_back());
  }
  static bool has_turn(const Session& session) { return session.locker.awaited == nullptr; }
  void wake(Session& session) { locks_.wait(session.locker, session.grants.back(), {after(60s)}); }
  void end(Session& session) {
    runtime::WakeBatch wakes;
    for (const Grant& grant : std::exchange(session.grants, {})) {
      locks_.release(session.locker, grant, wakes);
    }
  }
  // Fails unless the queue serves exactly these, in this order.
  void serve(const std::vector<Session*>& order) {
    for (Session* session : order) {
      ASSERT_TRUE(has_turn(*session))
          << "number " << std::ranges::find(order, session) - order.begin();
      wake(*session);
      end(*session);
    }
  }

  LockTable locks_;
};

TEST_F(LockQueueTest, PayersThatHoldTheKeyShareLockAreServedInOrder) {
  Session holder;
  Session plain;
  std::array<Session, 3> payers;
  ask(holder, LockMode::kNoKeyUpdate);
  ASSERT_EQ(ask(plain, LockMode::kNoKeyUpdate), Result::kQueued);
  for (Session& payer : payers) {
    ASSERT_EQ(ask(payer, LockMode::kKeyShare), Result::kGranted);
    ASSERT_EQ(ask(payer, LockMode::kNoKeyUpdate), Result::kQueued);
  }
  end(holder);
  serve({&plain, &payers[0], &payers[1], &payers[2]});
}

TEST_F(LockQueueTest, AHolderGoesBeforeAWaiterThatItBlocks) {
  Session holder;
  Session closer;
  Session payer;
  ask(holder, LockMode::kNoKeyUpdate);
  ask(payer, LockMode::kKeyShare);
  ASSERT_EQ(ask(closer, LockMode::kUpdate), Result::kQueued);
  ASSERT_EQ(ask(payer, LockMode::kNoKeyUpdate), Result::kQueued);
  end(holder);
  serve({&payer, &closer});
}

TEST_F(LockQueueTest, AWaiterThatLostItsOfferHidesNobody) {
  Session holder;
  Session late;
  Session newcomer;
  Session payer;
  Session closer;
  ask(payer, LockMode::kKeyShare);
  ask(closer, LockMode::kKeyShare);
  ask(holder, LockMode::kNoKeyUpdate);
  ask(late, LockMode::kNoKeyUpdate);
  end(holder);
  ASSERT_EQ(ask(newcomer, LockMode::kNoKeyUpdate), Result::kGranted);
  ASSERT_EQ(ask(payer, LockMode::kNoKeyUpdate), Result::kQueued);

  // The wait must be on this thread, where the request was made.
  auto rest = in_background([&] {
    while (has_turn(late)) {
      std::this_thread::yield();
    }
    ASSERT_EQ(ask(closer, LockMode::kUpdate), Result::kQueued);
    end(newcomer);
    wake(closer);
    end(closer);
  });
  wake(late);
  end(late);
  serve({&payer});
  rest.get();
}

TEST_F(LockQueueTest, WaitersOnSeveralWorkersAreServedInOrder) {
  constexpr int kWaiters = 12;
  Session holder;
  ask(holder, LockMode::kUpdate);
  std::vector<int> served;
  {
    runtime::Scheduler scheduler(3);
    for (int number = 0; number < kWaiters; ++number) {
      std::latch queued(1);
      scheduler.spawn([&, number] {
        Session session;
        ask(session, LockMode::kUpdate);
        queued.count_down();
        wake(session);
        served.push_back(number);
        end(session);
      });
      queued.wait();
    }
    end(holder);
  }
  EXPECT_TRUE(std::ranges::is_sorted(served)) << testing::PrintToString(served);
  EXPECT_EQ(served.size(), kWaiters);
}

}  // namespace
}  // namespace baton::txn
