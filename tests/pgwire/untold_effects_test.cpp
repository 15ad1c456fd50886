// A timeout or a cancel must not report the failure of something that has happened.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

#include "base/schedule_point.h"
#include "pgwire/raw_client.h"
#include "sql/session/monitoring/activity.h"
#include "support/test_server.h"
#include "txn/core.h"

namespace baton::test {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::HasSubstr;
using Round = txn::ReadLease::Round;

class UntoldEffects : public testing::Test {
 protected:
  // The cancel comes while the reply waits for a voter, and before one answers.
  void cancel_while_held(const std::string& text) {
    lease.require_confirmations();
    const auto is_held = std::make_shared<std::atomic<bool>>();
    const ScheduleHook hook("reply.before_confirmation", [is_held] {
      *is_held = true;
      is_held->notify_all();
    });
    client.send(query(text));
    lease.begin_round({}, after(60s));  // In a block, that is asked for before the statement runs.
    is_held->wait(false);
    cancel(client);
  }

  static void cancel_self() { runtime::Task::current().interrupt(sql::cancelled_by_user()); }
  bool holds_a_lock() {
    return run("SELECT FROM pg_locks WHERE locktype = 'advisory'") != "T C(SELECT 0) Z(I)";
  }

  void confirm_all() { lease.confirm(Round{UINT64_MAX - 1}); }
  std::string run(const std::string& text) { return client.exchange(query(text)); }

  TestServer node;
  txn::ReadLease& lease = node.store->core().read_lease;
  RawClient client{node.conninfo()};
};

TEST_F(UntoldEffects, AWithdrawnReplyGivesBackTheLocksThatItTookAndNoOthers) {
  run("SELECT pg_advisory_lock(1)");
  cancel_while_held("SELECT pg_advisory_lock(1), pg_advisory_lock(2), pg_try_advisory_lock(2)");
  EXPECT_EQ(client.receive(), "E(57014) Z(I)");
  confirm_all();
  EXPECT_THAT(run("SELECT objid FROM pg_locks WHERE locktype = 'advisory'"),
              EndsWith(") D(1) C(SELECT 1) Z(I)"));
  run("SELECT pg_advisory_unlock(1)");
  EXPECT_THAT(run("SELECT FROM pg_locks WHERE locktype = 'advisory'"), HasSubstr("SELECT 0"));
}

TEST_F(UntoldEffects, ALockThatWasFlushedToTheClientOutlastsALaterWithdrawal) {
  client.exchange(pipelined("SELECT pg_advisory_lock(1)") + message('H'), 'C');
  cancel_while_held("SELECT 1");
  EXPECT_EQ(client.receive(), "E(57014) Z(I)");
  confirm_all();
  EXPECT_THAT(run("SELECT pg_advisory_unlock(1)"), HasSubstr("D(t)"));
}

TEST_F(UntoldEffects, ALockIsHeldOnlyIfItsCancelledStatementSucceeds) {
  run("CREATE TABLE t (n int)");
  const ScheduleHook hook("effect.made", cancel_self);
  for (const std::string text :
       {"SELECT pg_advisory_lock(1)", "SELECT pg_advisory_lock(1), pg_sleep(600)",
        "SELECT pg_try_advisory_lock(n) FROM generate_series(1, 3) n ORDER BY 1",
        "INSERT INTO t VALUES (1) RETURNING pg_advisory_lock(n)"}) {
    for (const std::string& request : {query(text), pipelined(text) + sync()}) {
      const std::string replies = client.exchange(request);
      EXPECT_EQ(holds_a_lock(), !replies.ends_with("E(57014) Z(I)")) << text << ": " << replies;
      run("DISCARD ALL");
    }
  }
}

TEST_F(UntoldEffects, ALockOutlastsAnOrdinaryErrorAndTheCancelOfALaterStatement) {
  EXPECT_THAT(run("SELECT pg_advisory_lock(1), 1 / (random() * 0)::int"), HasSubstr("E(22012)"));
  EXPECT_THAT(run("SELECT pg_advisory_lock(2); SELECT pg_cancel_backend(pg_backend_pid())"),
              HasSubstr("E(57014)"));
  EXPECT_THAT(run("SELECT pg_advisory_unlock(1) AND pg_advisory_unlock(2)"), HasSubstr("D(t)"));
}

class Irreversible : public UntoldEffects, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    run("CREATE SEQUENCE s; SELECT pg_advisory_lock(1)");
    run("SELECT pg_create_logical_replication_slot('old', 'pgoutput')");
    run(fmt::format("SET other.pid = {}", PQbackendPID(other.libpq())));
  }

  RawClient other{node.conninfo()};
  const std::string call = fmt::format("SELECT {}", GetParam());
};

INSTANTIATE_TEST_SUITE_P(
    Calls, Irreversible,
    testing::Values("pg_advisory_unlock(1)", "pg_advisory_unlock_all()", "setval('s', 5)",
                    "pg_logical_emit_message(false, 'a', 'b')", "pg_drop_replication_slot('old')",
                    "pg_terminate_backend(current_setting('other.pid')::int)"));

// The pause lets a wrong error overtake the voter's answer.
TEST_P(Irreversible, KeepsItsReply) {
  run("BEGIN");
  cancel_while_held(call);
  std::this_thread::sleep_for(200ms);
  confirm_all();
  EXPECT_THAT(client.receive(), EndsWith("C(SELECT 1) Z(T)"));
}

TEST_P(Irreversible, ACancelJustAfterItComesTooLate) {
  const ScheduleHook hook("effect.made", cancel_self);
  EXPECT_THAT(run(call), EndsWith("C(SELECT 1) Z(I)"));
}

TEST_P(Irreversible, ASessionThatEndsJustAfterItGetsNoError) {
  lease.require_confirmations();
  client.send(query(call));
  lease.begin_round({}, after(60s));
  node.server.refuse("deposed");
  EXPECT_EQ(client.receive('\0'), "(closed)");
}

TEST_F(UntoldEffects, AStatementThatWaitsOrWorksAfterSetvalCanStillBeCancelled) {
  RawClient holder(node.conninfo());
  holder.exchange(query("CREATE SEQUENCE s; SELECT pg_advisory_lock(1)"));
  const ScheduleHook hook("effect.made", cancel_self);
  for (const char* text :
       {"SELECT setval('s', 5), pg_sleep(0.01)", "SELECT setval('s', 5), pg_advisory_xact_lock(1)",
        "SELECT count(*) FROM generate_series(setval('s', 5), 1000000000000)"}) {
    EXPECT_THAT(run(text), EndsWith("E(57014) Z(I)")) << text;
  }
}

TEST_F(UntoldEffects, ACancelJustAfterASlotHasChangedComesTooLate) {
  const ScheduleHook hook("effect.made", cancel_self);
  for (const std::string text : {"SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
                                 "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())",
                                 "SELECT pg_drop_replication_slot('s')"}) {
    EXPECT_THAT(client.exchange(pipelined(text) + sync()), EndsWith("C(SELECT 1) Z(I)")) << text;
  }
  EXPECT_EQ(run("SELECT 1 AS n"), "T(n) D(1) C(SELECT 1) Z(I)");
}

TEST_F(UntoldEffects, AStatementThatGoesOnAfterASlotHasChangedCanStillBeCancelled) {
  const ScheduleHook hook("effect.made", cancel_self);
  EXPECT_THAT(run("SELECT pg_sleep(600) FROM pg_create_logical_replication_slot('s', 'pgoutput')"),
              EndsWith("E(57014) Z(I)"));
}

TEST_F(UntoldEffects, ASessionThatEndsJustAfterASlotHasChangedGetsNoError) {
  lease.require_confirmations();
  client.send(query("SELECT pg_create_logical_replication_slot('s', 'pgoutput')"));
  lease.begin_round({}, after(60s));
  node.server.refuse("deposed");
  EXPECT_EQ(client.receive('\0'), "(closed)");
}

// Any statement that looked at the new catalog would wait for the lease.
TEST_F(UntoldEffects, BeginAndSavepointsDoNotWaitAfterASchemaChange) {
  RawClient(node.conninfo()).exchange(query("CREATE TABLE unrelated ()"));
  lease.set(Deadline{});
  lease.require_confirmations();
  client.send(query("BEGIN") + query("SAVEPOINT a") + parse("", "SAVEPOINT b") + describe('S', "") +
              bind("", "") + execute() + sync() + query("RELEASE b") + query("ROLLBACK TO a") +
              query("ROLLBACK") + query("BEGIN; COMMIT"));
  EXPECT_EQ(client.receive(), "C(BEGIN) Z(T)");
  for (const char* tag : {"SAVEPOINT", "SAVEPOINT", "RELEASE", "ROLLBACK"}) {
    EXPECT_THAT(client.receive(), EndsWith(fmt::format("C({}) Z(T)", tag)));
  }
  EXPECT_EQ(client.receive(), "C(ROLLBACK) Z(I)");
  EXPECT_EQ(client.receive(), "C(BEGIN) C(COMMIT) Z(I)");
}

}  // namespace
}  // namespace baton::test
