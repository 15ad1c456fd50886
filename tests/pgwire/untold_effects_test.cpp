// A timeout or a cancel must not report the failure of something that has happened.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/schedule_point.h"
#include "pgwire/raw_client.h"
#include "sql/session/activity.h"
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
    client.send(query(text));
    lease.begin_round({}, after(60s));
    cancel(client);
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

class Irreversible : public UntoldEffects, public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(Calls, Irreversible,
                         testing::Values("pg_advisory_unlock(1)", "pg_advisory_unlock_all()",
                                         "setval('s', 5)",
                                         "pg_logical_emit_message(false, 'a', 'b')",
                                         "pg_drop_replication_slot('old')"));

TEST_P(Irreversible, KeepsItsReply) {
  run("CREATE SEQUENCE s; SELECT pg_advisory_lock(1)");
  run("SELECT pg_create_logical_replication_slot('old', 'pgoutput')");
  run("BEGIN");
  cancel_while_held(fmt::format("SELECT {}", GetParam()));
  confirm_all();
  EXPECT_THAT(client.receive(), EndsWith("C(SELECT 1) Z(T)"));
}

TEST_F(UntoldEffects, ACancelJustAfterASlotHasChangedComesTooLate) {
  const ScheduleHook hook("slot.changed",
                          [] { runtime::Task::current().interrupt(sql::cancelled_by_user()); });
  for (const std::string text : {"SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
                                 "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())",
                                 "SELECT pg_drop_replication_slot('s')"}) {
    EXPECT_THAT(client.exchange(pipelined(text) + sync()), EndsWith("C(SELECT 1) Z(I)")) << text;
  }
  EXPECT_EQ(run("SELECT 1 AS n"), "T(n) D(1) C(SELECT 1) Z(I)");
}

TEST_F(UntoldEffects, AStatementThatGoesOnAfterASlotHasChangedCanStillBeCancelled) {
  const ScheduleHook hook("slot.changed",
                          [] { runtime::Task::current().interrupt(sql::cancelled_by_user()); });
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
