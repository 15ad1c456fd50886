// Locks pass on before a commit is saved. No client may learn anything of it until it is.
#include <gtest/gtest.h>

#include <deque>
#include <latch>
#include <semaphore>
#include <thread>

#include "base/schedule_point.h"
#include "pgwire/acknowledger.h"
#include "pgwire/raw_client.h"
#include "support/test_server.h"

namespace baton::test {
namespace {

class Unsaved : public testing::Test {
 protected:
  // Leaves the payer waiting for a commit that sets the balance to 77, with its lock given up.
  void SetUp() override {
    server.attach(store);
    const std::string conninfo = TestServer::conninfo_of(server);
    payer.emplace(conninfo).exchange(
        query("CREATE TABLE a (id int PRIMARY KEY, balance int); INSERT INTO a VALUES (1, 0)"));
    observer.emplace(conninfo);
    payer->exchange(query("BEGIN; UPDATE a SET balance = 77 WHERE id = 1"));
    replica.pause();
    payer->send(query("COMMIT"));
    ASSERT_EQ(next.emplace(conninfo).exchange(query("BEGIN")), "C(BEGIN) Z(T)");
    // This count would be the same without the unsaved commit, so it need not wait.
    ASSERT_EQ(next->exchange(query("UPDATE a SET balance = balance + 1 WHERE id = 1")),
              "C(UPDATE 1) Z(T)");
  }

  // Runs a statement to its end, then stops the node. Returns all that the client was sent.
  std::string replies_before_stop(const std::string& sql) {
    next->send(query(sql));
    await_activity(*observer, *next, "wait_event = 'SyncRep' AND query = $$" + sql + "$$");
    server.refuse("stopping");
    return next->receive('\0');
  }

  TempDir dir;
  txn::Store store{{.storage = {.dir = dir.path(), .memory_bytes = 64 << 20}}};
  Acknowledger replica{store};
  pgwire::Server server{TestServer::default_options()};
  std::optional<RawClient> payer;
  std::optional<RawClient> next;
  std::optional<RawClient> observer;
};

TEST_F(Unsaved, RepliesComeOnceTheCommitIsSaved) {
  next->send(query("SELECT balance FROM a"));
  EXPECT_EQ(observer->exchange(query("SELECT balance FROM a")), "T(balance) D(0) C(SELECT 1) Z(I)");
  replica.resume();
  EXPECT_EQ(payer->receive(), "C(COMMIT) Z(I)");
  EXPECT_EQ(next->receive(), "T(balance) D(78) C(SELECT 1) Z(T)");
}

TEST_F(Unsaved, RowsAreWithheld) {
  EXPECT_EQ(replies_before_stop("SELECT balance FROM a"), "E(57P01) (closed)");
}

TEST_F(Unsaved, ASettingThatABodyMakesIsNotShown) {
  next->send(query(
      "DO $$ BEGIN EXECUTE format('SET application_name = %L', (SELECT balance FROM a)); END $$"));
  await_activity(*observer, *next, "wait_event = 'SyncRep'");
  EXPECT_EQ(observer->exchange(query("SELECT FROM pg_stat_activity WHERE application_name = '78'")),
            "T C(SELECT 0) Z(I)");
  replica.resume();
  EXPECT_EQ(next->receive('C'), "C(DO)");
}

TEST_F(Unsaved, ACountThatDependsOnContentsIsWithheld) {
  EXPECT_EQ(replies_before_stop("DELETE FROM a WHERE balance = 78"), "E(57P01) (closed)");
}

TEST_F(Unsaved, AnErrorIsWithheld) {
  EXPECT_EQ(replies_before_stop("UPDATE a SET balance = 1 / (balance - 78) WHERE id = 1"),
            "E(57P01) (closed)");
}

TEST_F(Unsaved, CopiedRowsAreWithheld) {
  EXPECT_EQ(replies_before_stop("COPY a TO STDOUT"), "E(57P01) (closed)");
}

TEST_F(Unsaved, SoIsALongRowAfterOthersHaveLeft) {
  next->exchange(query("ROLLBACK"));
  RawClient reader(TestServer::conninfo_of(server) + " options=-clock_timeout=100");
  reader.exchange(query("BEGIN"));
  const std::string replies = reader.exchange(
      query("COPY (SELECT repeat('x', 70000) UNION ALL SELECT repeat(balance::text, 35000) "
            "FROM (SELECT balance FROM a FOR UPDATE) a) TO STDOUT"));
  EXPECT_TRUE(replies.starts_with("H d(xxx")) << replies.substr(0, 40);
  EXPECT_EQ(replies.find("777"), std::string::npos);
  EXPECT_TRUE(replies.ends_with("E(55P03) Z(E)"));
}

TEST_F(Unsaved, AValueInAReportedSettingIsWithheld) {
  const std::string sql =
      "UPDATE a SET balance = length(set_config('application_name', balance::text, true)) "
      "WHERE id = 1";
  next->send(query(sql));
  await_activity(*observer, *next, "(wait_event = 'SyncRep' OR application_name = '78')");
  server.refuse("stopping");
  EXPECT_EQ(next->receive('\0'), "E(57P01) (closed)");
}

TEST_F(Unsaved, ACancelTakesThePlaceOfWithheldRows) {
  next->send(pipelined("SELECT balance FROM a") + sync());
  await_activity(*observer, *next, "wait_event = 'SyncRep'");
  observer->exchange(
      query(fmt::format("SELECT pg_cancel_backend({})", PQbackendPID(next->libpq()))));
  await_activity(*observer, *next, "state = 'idle in transaction (aborted)'");
  EXPECT_EQ(next->receive(), "1 2 E(57014) Z(E)");
}

TEST_F(Unsaved, SoDoesACancelRequest) {
  next->send(query("SELECT balance FROM a FOR UPDATE"));
  await_activity(*observer, *next, "wait_event = 'SyncRep'");
  cancel(*next);
  EXPECT_EQ(next->receive(), "E(57014) Z(E)");
}

TEST_F(Unsaved, TimeoutsEndTheWaitOfWithheldRows) {
  next->send(query("ROLLBACK"));
  for (const auto& [setting, error] : {std::pair{"statement_timeout", "E(57014) Z(E)"},
                                       std::pair{"lock_timeout", "E(55P03) Z(E)"}}) {
    RawClient reader(fmt::format("{} options=-c{}=300", TestServer::conninfo_of(server), setting));
    reader.exchange(query("BEGIN"));
    EXPECT_EQ(reader.exchange(query("SELECT balance FROM a FOR UPDATE")), error);
  }
}

TEST_F(Unsaved, TimeoutsEndTheWaitOfWithheldRepliesOfAnyKind) {
  next->exchange(query("ROLLBACK"));
  const std::string look = "SELECT balance FROM a FOR UPDATE";
  for (const std::string& request :
       {query(look + "; SET application_name = 'late'"), query(look + "; SAVEPOINT s"),
        query(look + "; PREPARE p AS SELECT 1"), query(look + "; ROLLBACK"),
        query("EXPLAIN ANALYZE " + look), query("COPY (" + look + ") TO STDOUT"),
        query("UPDATE a SET balance = 1 / (balance - 77) WHERE id = 1"),
        query(look + "; CREATE TABLE b ()")}) {
    RawClient reader(TestServer::conninfo_of(server) + " options=-clock_timeout=100");
    reader.exchange(query("BEGIN"));
    EXPECT_EQ(reader.exchange(request), "E(55P03) Z(E)") << request;
    EXPECT_EQ(reader.exchange(query("ROLLBACK")), "C(ROLLBACK) Z(I)");
  }
}

TEST_F(Unsaved, AStatementIsNeitherPreparedNorClosedBehindRepliesThatAreWithdrawn) {
  next->exchange(query("ROLLBACK"));
  std::deque<RawClient> readers;
  for (const std::string& step : {parse("new", "SELECT 2"), close('S', "old")}) {
    RawClient& reader =
        readers.emplace_back(TestServer::conninfo_of(server) + " options=-clock_timeout=100");
    reader.exchange(parse("old", "SELECT 1") + sync());
    EXPECT_EQ(reader.exchange(pipelined("SELECT balance FROM a FOR UPDATE") + step + sync()),
              "1 2 E(55P03) Z(I)");
  }
  replica.resume();
  payer->receive();
  for (RawClient& reader : readers) {
    EXPECT_EQ(reader.exchange(query("SELECT name FROM pg_prepared_statements")),
              "T(name) D(old) C(SELECT 1) Z(I)");
  }
}

TEST_F(Unsaved, ACursorWhoseRowsWereWithdrawnDoesNotGoOnWithoutThem) {
  next->exchange(query("ROLLBACK"));
  RawClient reader(TestServer::conninfo_of(server) + " options=-clock_timeout=100");
  reader.exchange(query("BEGIN; DECLARE c CURSOR FOR VALUES (1), (2); SAVEPOINT s"));
  EXPECT_EQ(reader.exchange(query("SELECT FROM a FOR UPDATE; FETCH c")), "E(55P03) Z(E)");
  replica.resume();
  payer->receive();
  reader.exchange(query("ROLLBACK TO s"));
  EXPECT_EQ(reader.exchange(query("FETCH c")), "E(34000) Z(E)");
}

TEST_F(Unsaved, ACancelOfALaterStatementIsNotHeldBehindWithheldRows) {
  next->send(query("SELECT balance FROM a; SELECT pg_sleep(600)"));
  await_activity(*observer, *next, "wait_event = 'PgSleep'");
  observer->exchange(
      query(fmt::format("SELECT pg_cancel_backend({})", PQbackendPID(next->libpq()))));
  EXPECT_EQ(next->receive(), "E(57014) Z(E)");
}

TEST_F(Unsaved, ASavepointIsMadeThoughASchemaChangeIsNotYetSaved) {
  RawClient saver(TestServer::conninfo_of(server) + " options=-clock_timeout=100");
  saver.exchange(query("BEGIN"));
  std::latch appended(1);
  const ScheduleHook hook("commit.appended", [&] { appended.count_down(); });
  observer->send(query("CREATE TABLE unrelated ()"));
  appended.wait();
  EXPECT_EQ(saver.exchange(pipelined("SAVEPOINT s") + pipelined("SHOW timezone") + sync()),
            "1 2 C(SAVEPOINT) E(55P03) Z(E)");
  EXPECT_EQ(saver.exchange(query("ROLLBACK TO s")), "C(ROLLBACK) Z(T)");
}

// The pause outlasts the time that a statement is given to end.
TEST_F(Unsaved, ACancelledSetvalWaitsForTheLogAndSucceeds) {
  replica.resume();
  observer->exchange(query("CREATE SEQUENCE s"));
  replica.pause();
  std::counting_semaphore<> made(0);
  const ScheduleHook hook("effect.made", [&] { made.release(); });
  observer->send(query("SELECT setval('s', 5)"));
  next->send(pipelined("SELECT setval('s', 6)") + message('H') + sync());
  made.acquire();
  made.acquire();
  cancel(*observer);
  cancel(*next);
  std::this_thread::sleep_for(std::chrono::milliseconds(1200));
  replica.resume();
  EXPECT_EQ(observer->receive(), "T(setval) D(5) C(SELECT 1) Z(I)");
  EXPECT_EQ(next->receive(), "1 2 D(6) C(SELECT 1) Z(T)");
}

TEST_F(Unsaved, AnUnknownOutcomeIsNeitherSuccessNorFailure) {
  server.refuse("stopping");
  EXPECT_EQ(payer->receive(), "(closed)");
}

TEST_F(Unsaved, ASavedCommitKeepsItsTagWhenLaterRepliesAreWithheld) {
  next->exchange(query("UPDATE a SET balance = 5 WHERE id = 1"));
  RawClient pipeline(TestServer::conninfo_of(server));
  replica.resume();
  const std::string sql =
      "BEGIN; INSERT INTO a VALUES (2, 0); COMMIT;"
      "BEGIN; SELECT balance FROM a WHERE id = 1 FOR UPDATE";
  pipeline.send(query(sql));
  await_activity(*observer, pipeline, "wait_event_type = 'Lock'");
  replica.pause();
  next->send(query("COMMIT"));
  await_activity(*observer, pipeline, "wait_event = 'SyncRep'");
  server.refuse("stopping");
  EXPECT_EQ(pipeline.receive('\0'), "C(BEGIN) C(INSERT 0 1) C(COMMIT) C(BEGIN) E(57P01) (closed)");
}

TEST_F(Unsaved, ASavedCommitKeepsItsTagWhenALaterOutcomeIsUnknown) {
  RawClient pipeline(TestServer::conninfo_of(server));
  replica.resume();
  pipeline.send(query("BEGIN; INSERT INTO a VALUES (2, 0); COMMIT; UPDATE a SET balance = 1"));
  await_activity(*observer, pipeline, "wait_event_type = 'Lock'");
  replica.pause();
  std::latch appended(1);
  const ScheduleHook hook("commit.appended", [&] { appended.count_down(); });
  next->send(query("ROLLBACK"));
  appended.wait();
  server.refuse("stopping");
  EXPECT_EQ(pipeline.receive('\0'), "C(BEGIN) C(INSERT 0 1) C(COMMIT) (closed)");
}

}  // namespace
}  // namespace baton::test
