// The rules for replies hold for what happens inside a function or procedure too.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/schedule_point.h"
#include "pgwire/raw_client.h"
#include "sql/session/monitoring/activity.h"
#include "support/test_server.h"
#include "txn/core.h"

namespace baton::test {
namespace {

using testing::EndsWith;

class RepliesOfBodies : public testing::Test {
 protected:
  void SetUp() override { run("CREATE TABLE paid (n int)"); }

  static void cancel_self() { runtime::Task::current().interrupt(sql::cancelled_by_user()); }
  static void end_self() {
    runtime::Task::current().interrupt(SqlError(sqlstate::kAdminShutdown, "ended").fatal());
  }
  std::string run(const std::string& text) { return client.exchange(query(text)); }

  TestServer node;
  RawClient client{node.conninfo()};
  const std::string pay = "INSERT INTO paid VALUES (1); COMMIT;";
};

TEST_F(RepliesOfBodies, ACancelDuringTheLastCommitComesTooLate) {
  const ScheduleHook hook("commit.appended", cancel_self);
  for (const std::string rest : {"", "COMMIT;", "ROLLBACK;"}) {
    const std::string block = fmt::format("DO 'BEGIN {} {} END'", pay, rest);
    EXPECT_EQ(run(block), "C(DO) Z(I)");
    EXPECT_THAT(client.exchange(pipelined(block) + sync()), EndsWith("C(DO) Z(I)"));
  }
}

TEST_F(RepliesOfBodies, ABodyThatGoesOnAfterItsCommitCanStillBeCancelled) {
  const ScheduleHook hook("commit.appended", cancel_self);
  EXPECT_EQ(run("DO 'BEGIN " + pay + " PERFORM pg_sleep(600); END'"), "E(57014) Z(I)");
  EXPECT_EQ(run("DO 'BEGIN LOOP " + pay + " END LOOP; END'"), "E(57014) Z(I)");
}

TEST_F(RepliesOfBodies, ASessionThatEndsJustAfterACommitGetsNoError) {
  const ScheduleHook hook("commit.appended", end_self);
  EXPECT_EQ(client.exchange(query("DO 'BEGIN " + pay + " END'"), '\0'), "(closed)");
}

TEST_F(RepliesOfBodies, NoHandlerCatchesTheErrorThatWithdrewReplies) {
  run("CREATE FUNCTION noisy(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN "
      "RAISE NOTICE '%', repeat('x', 70000); RETURN n; "
      "EXCEPTION WHEN query_canceled THEN RETURN 0; END $$");
  txn::ReadLease& lease = node.store->core().read_lease;
  lease.require_confirmations();
  client.send(query("SELECT noisy(1)"));
  lease.begin_round({}, after(std::chrono::seconds(60)));
  cancel(client);
  EXPECT_EQ(client.receive(), "E(57014) Z(I)");
}

TEST_F(RepliesOfBodies, AnErrorThatIsRaisedAsACancelWaitsAsAnyOther) {
  run("SET statement_timeout = '1s'");
  node.store->core().read_lease.require_confirmations();
  EXPECT_EQ(run("DO $$ BEGIN RAISE 'a balance' USING ERRCODE = '57014'; END $$"), "E(57014) Z(I)");
  EXPECT_EQ(client.error_field('M'), "canceling statement due to statement timeout");
}

// A node that is stepping down gives up a large undo.
TEST_F(RepliesOfBodies, ABlockThatCannotBeUndoneReportsWhy) {
  run("INSERT INTO paid SELECT generate_series(1, 100000)");
  node.store->pause_chores(true);
  EXPECT_EQ(run("DO $$ BEGIN UPDATE paid SET n = -n; RAISE unique_violation; "
                "EXCEPTION WHEN unique_violation THEN NULL; END $$"),
            "E(57P01) Z(I)");
  node.store->pause_chores(false);
}

// The notifications are more than a socket takes, so the session is ended while it sends them.
TEST_F(RepliesOfBodies, AListenerIsToldOfItsCommitBeforeItsSessionEnds) {
  RawClient other(node.conninfo());
  run("LISTEN jobs");
  client.send(
      query("SELECT count(pg_notify('jobs', rpad(g::text, 7900))) "
            "FROM generate_series(1, 2000) g"));
  await_activity(other, client, "query LIKE 'SELECT%'");  // Or the write could be LISTEN's reply.
  await_activity(other, client, "wait_event = 'ClientWrite'");
  const std::string end =
      fmt::format("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = {}",
                  PQbackendPID(client.libpq()));
  while (other.exchange(query(end)).ends_with("C(SELECT 1) Z(I)")) {
  }
  const std::string replies = client.receive('\0');
  EXPECT_THAT(replies, testing::StartsWith("T(count) D(2000) C(SELECT 1)"));
  EXPECT_LE(replies.find(" Z(I)"), replies.find(" E("));
}

}  // namespace
}  // namespace baton::test
