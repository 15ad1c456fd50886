// What one step of a session leaves behind when a later one fails, is cancelled or is rolled back.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/schedule_point.h"
#include "pgwire/raw_client.h"
#include "runtime/task.h"
#include "sql/session/monitoring/activity.h"
#include "support/test_server.h"

namespace baton::test {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

class SessionSteps : public testing::Test {
 protected:
  void SetUp() override {
    run("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 10), (2, 20)");
  }
  std::string run(const std::string& sql) { return client.exchange(query(sql)); }

  TestServer server;
  RawClient client{server.conninfo()};
};

// The notices are more than the socket holds, and are still unsent at the commit.
TEST_F(SessionSteps, ACancelAfterACommitNeverTurnsItsReplyIntoAnError) {
  const std::string absent = "," + std::string(60, 'x');
  std::string drop = "DROP TABLE IF EXISTS t";
  for (int count = 0; count < 60'000; ++count) {
    drop += absent;
  }
  RawClient observer(server.conninfo());
  client.send(query(drop));
  await_activity(observer, client, "wait_event = 'ClientWrite'");
  observer.exchange(
      query(fmt::format("SELECT pg_cancel_backend({})", PQbackendPID(client.libpq()))));
  const std::string replies = client.receive();
  EXPECT_THAT(replies.substr(replies.size() - 40), EndsWith("C(DROP TABLE) Z(I)"));
  EXPECT_EQ(run("TABLE t"), "E(42P01) Z(I)");
}

TEST_F(SessionSteps, ACancelDuringOneOfAStatementsOwnCommitsStopsThatStatement) {
  const ScheduleHook hook("commit.appended",
                          [] { runtime::Task::current().interrupt(sql::cancelled_by_user()); });
  EXPECT_THAT(RawClient(server.conninfo()).exchange(query("DELETE FROM t")), Not(HasSubstr("E(")));
  EXPECT_THAT(run("SELECT pg_logical_emit_message(false, 'topic', 'text'), pg_sleep(600)"),
              EndsWith("E(57014) Z(I)"));
}

TEST_F(SessionSteps, ACancelThatWasPutOffStopsTheNextMessageOfABatch) {
  std::atomic<int> commits = 0;
  const ScheduleHook hook("commit.appended", [&] {
    if (++commits == 2) {
      runtime::sleep_for(std::chrono::seconds(1));  // The first one's grace.
      runtime::Task::current().interrupt(sql::cancelled_by_user());
    }
  });
  EXPECT_THAT(run("SELECT count(pg_logical_emit_message(false, 'topic', 'text')) "
                  "FROM generate_series(1, 100)"),
              EndsWith("E(57014) Z(I)"));
  EXPECT_EQ(commits, 2);
}

TEST_F(SessionSteps, StatementsBeforeARefusedOneRun) {
  for (const std::string& refused :
       {std::string("LOAD 'news'"),
        std::string("SELECT * FROM XMLTABLE('a' PASSING 'b' COLUMNS c int)"),
        std::string("DO LANGUAGE plperl $$ 1 $$")}) {
    EXPECT_EQ(run("BEGIN; DELETE FROM t; " + refused + "; COMMIT"),
              "C(BEGIN) C(DELETE 2) E(0A000) Z(E)");
    run("ROLLBACK");
    EXPECT_EQ(run("DELETE FROM t; " + refused), "C(DELETE 2) E(0A000) Z(I)");
  }
  EXPECT_EQ(run("BEGIN; SELECT " + std::string(20'000, '(') + "1" + std::string(20'000, ')')),
            "C(BEGIN) E(54001) Z(E)");
  run("ROLLBACK");
  EXPECT_EQ(run("BEGIN; SELEKT"), "E(42601) Z(I)");
}

TEST_F(SessionSteps, ALockingPortalKeepsItsViewAndItsTableThroughASavepoint) {
  run("BEGIN");
  client.exchange(parse("", "SELECT n FROM t ORDER BY id FOR UPDATE") + bind("p", "") + sync());
  run("SAVEPOINT s; UPDATE t SET n = 99 WHERE id = 2");
  EXPECT_EQ(client.exchange(execute("p", 1) + sync()), "D(10) s Z(T)");
  run("ROLLBACK TO s");
  EXPECT_EQ(RawClient(server.conninfo()).exchange(query("BEGIN; LOCK TABLE t NOWAIT")),
            "C(BEGIN) E(55P03) Z(E)");
  EXPECT_EQ(client.exchange(execute("p") + sync()), "D(20) C(SELECT 1) Z(T)");
}

TEST_F(SessionSteps, AWritingPortalGoesWithTheSavepointThatItRanIn) {
  run("BEGIN");
  client.exchange(parse("", "UPDATE t SET n = 99 RETURNING n") + bind("p", "") + sync());
  run("SAVEPOINT s");
  EXPECT_EQ(client.exchange(execute("p", 1) + sync()), "D(99) s Z(T)");
  run("ROLLBACK TO s");
  EXPECT_EQ(client.exchange(execute("p") + sync()), "E(34000) Z(E)");
}

TEST_F(SessionSteps, DiscardAllOutlastsALaterErrorInItsPipeline) {
  run("CREATE ROLE tenant; SET ROLE tenant");
  client.exchange(pipelined("DISCARD ALL") + pipelined("SELECT 1 / 0") + sync());
  EXPECT_THAT(run("SELECT current_user"), HasSubstr("D(baton)"));
}

TEST_F(SessionSteps, ExecuteMovesAScrollCursor) {
  run("BEGIN; DECLARE c SCROLL CURSOR FOR SELECT n FROM t ORDER BY id");
  EXPECT_EQ(client.exchange(execute("c", 1) + execute("c") + sync()),
            "D(10) s D(20) C(SELECT 1) Z(T)");
  EXPECT_EQ(run("FETCH PRIOR c"), "T(n) D(20) C(FETCH 1) Z(T)");
}

TEST_F(SessionSteps, TransactionTimeoutTakesEffectInsideATransaction) {
  run("SET transaction_timeout = '1s'; SET LOCAL transaction_timeout = 0; BEGIN");
  EXPECT_THAT(run("SELECT pg_sleep(1.1)"), EndsWith("Z(T)"));
  EXPECT_THAT(run("SET LOCAL transaction_timeout = '10ms'; SELECT pg_sleep(20)"),
              EndsWith("E(25P04) (closed)"));
}

TEST_F(SessionSteps, AStoredRoleSettingThatHasGoneStaleKeepsNobodyOut) {
  run("CREATE ROLE gone");
  run("ALTER ROLE baton SET role = gone; DROP ROLE gone");
  EXPECT_THAT(RawClient(server.conninfo()).exchange(query("SELECT current_user")),
              HasSubstr("D(baton)"));
  EXPECT_THAT(run("ALTER ROLE baton SET role = gone"), Not(HasSubstr("E(")));
}

}  // namespace
}  // namespace baton::test
