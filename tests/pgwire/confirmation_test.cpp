// Which replies of a primary wait until a voter has confirmed it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "pgwire/raw_client.h"
#include "support/test_server.h"
#include "txn/core.h"

namespace baton::test {
namespace {

using namespace std::chrono_literals;

// The primary's lease never ends, as if its clock had stopped.
class Confirmation : public testing::Test {
 protected:
  Confirmation() {
    client.exchange(
        query("CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a VALUES (1, 0)"));
    lease.require_confirmations();
  }

  // Returns all that the client is sent by a node that is then deposed.
  std::string replies_without_voters(const std::string& request) {
    client.send(request);
    lease.begin_round(last, after(60s));
    node.server.refuse("deposed");
    return client.receive('\0');
  }
  std::string replies_after_one_round(const std::string& request) {
    client.send(request);
    lease.confirm(last = lease.begin_round(last, after(60s)));
    return client.receive();
  }

  // Confirms a round if one is asked for within that time.
  bool is_asked_within(Duration time) {
    const Deadline deadline = after(time);
    lease.confirm(last = lease.begin_round(last, deadline));
    return Clock::now() < deadline;
  }

  TestServer node;
  txn::ReadLease& lease = node.store->core().read_lease;
  txn::ReadLease::Round last{};
  RawClient client{node.conninfo()};
  RawClient other{node.conninfo()};
};

class Unconfirmed : public Confirmation, public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(Statements, Unconfirmed,
                         testing::Values("SELECT n FROM a", "SELECT pg_current_wal_lsn()",
                                         "DROP TABLE IF EXISTS b", "DROP ROLE IF EXISTS r",
                                         "CREATE TABLE a ()", "INSERT INTO a VALUES (1, 1)",
                                         "UPDATE a SET n = 1 WHERE id = 2", "COPY a TO STDOUT"));

TEST_P(Unconfirmed, IsNotAnswered) {
  EXPECT_EQ(replies_without_voters(query(GetParam())), "E(57P01) (closed)");
}

class UnconfirmedInABlock : public Confirmation, public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(
    Changes, UnconfirmedInABlock,
    testing::Values("UPDATE a SET n = 1 WHERE id = 1", "DELETE FROM a WHERE id = 1",
                    "INSERT INTO a VALUES (2, 0)",
                    "INSERT INTO a VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 1",
                    "LOCK TABLE a"));

TEST_P(UnconfirmedInABlock, IsNotCounted) {
  EXPECT_EQ(client.exchange(query("BEGIN")), "C(BEGIN) Z(T)");
  EXPECT_EQ(replies_without_voters(query(GetParam())), "E(57P01) (closed)");
}

TEST_F(Confirmation, AParseTellsThatItsTableExists) {
  EXPECT_EQ(replies_without_voters(parse("q", "TABLE a") + sync()), "E(57P01) (closed)");
}

TEST_F(Confirmation, ALoginTellsOfTheRoles) {
  auto login = std::async(std::launch::async,
                          [&] { return PQstatus(connect_libpq(node.conninfo()).get()); });
  lease.begin_round(last, after(60s));
  node.server.refuse("deposed");
  EXPECT_EQ(login.get(), CONNECTION_BAD);
}

TEST_F(Confirmation, ARoundServesOnlyTheRequestsThatCameBeforeIt) {
  EXPECT_EQ(replies_after_one_round(query("SELECT n FROM a")), "T(n) D(0) C(SELECT 1) Z(I)");
  EXPECT_EQ(replies_without_voters(query("SELECT n FROM a")), "E(57P01) (closed)");
}

TEST_F(Confirmation, TheRowsOfACopyAreARequestOfTheirOwn) {
  EXPECT_EQ(client.exchange(query("BEGIN")), "C(BEGIN) Z(T)");
  client.send(query("COPY a FROM STDIN"));
  lease.confirm(last = lease.begin_round(last, after(60s)));
  EXPECT_EQ(client.receive('G'), "G");
  EXPECT_EQ(replies_without_voters(message('d', "2\t0\n") + message('c')), "E(57P01) (closed)");
}

TEST_F(Confirmation, SoIsASyncThatChecksADeferredKey) {
  client.exchange(query(
      "CREATE TABLE d (n int UNIQUE DEFERRABLE INITIALLY DEFERRED); INSERT INTO d VALUES (1)"));
  client.send(pipelined("INSERT INTO d VALUES (1)") + message('H'));
  lease.confirm(last = lease.begin_round(last, after(60s)));
  EXPECT_EQ(client.receive('C'), "1 2 C(INSERT 0 1)");
  EXPECT_EQ(replies_without_voters(sync()), "E(57P01) (closed)");
}

TEST_F(Confirmation, APaymentInOnePieceNeedsNoneBesideItsCommit) {
  const char* change = "UPDATE a SET n = 1 WHERE id = 1";
  EXPECT_EQ(client.exchange(query(fmt::format("BEGIN; {}; COMMIT", change))),
            "C(BEGIN) C(UPDATE 1) C(COMMIT) Z(I)");
  EXPECT_EQ(client.exchange(pipelined("BEGIN") + pipelined(change) + pipelined("COMMIT") + sync()),
            "1 2 C(BEGIN) 1 2 C(UPDATE 1) 1 2 C(COMMIT) Z(I)");
  EXPECT_EQ(client.exchange(query("UPDATE a SET n = 2 RETURNING n")), "T(n) D(2) C(UPDATE 1) Z(I)");
  EXPECT_FALSE(is_asked_within(20ms));
}

TEST_F(Confirmation, AnInteractivePaymentNeedsOneForEachChange) {
  EXPECT_EQ(client.exchange(query("BEGIN")), "C(BEGIN) Z(T)");
  EXPECT_EQ(replies_after_one_round(query("UPDATE a SET n = 1 WHERE id = 1")), "C(UPDATE 1) Z(T)");
  EXPECT_EQ(client.exchange(query("COMMIT")), "C(COMMIT) Z(I)");
  EXPECT_FALSE(is_asked_within(20ms));
}

TEST_F(Confirmation, AChangeIsConfirmedWhileItWaitsForItsRow) {
  const char* change = "UPDATE a SET n = n + 1 WHERE id = 1";
  for (const std::string& request : {query(change), pipelined(change) + sync()}) {
    replies_after_one_round(query(fmt::format("BEGIN; {}", change)));
    other.exchange(query("BEGIN"));
    other.send(request);
    ASSERT_TRUE(is_asked_within(60s));
    client.exchange(query("COMMIT"));
    EXPECT_THAT(other.receive(), testing::EndsWith("C(UPDATE 1) Z(T)"));
    other.exchange(query("COMMIT"));
  }
}

TEST_F(Confirmation, ATimeoutEndsTheWait) {
  replies_after_one_round(query("SET statement_timeout = 200"));
  EXPECT_EQ(client.exchange(query("SELECT n FROM a")), "E(57014) Z(I)");
}

TEST_F(Confirmation, ATimeoutEndsTheWaitAtAFlush) {
  replies_after_one_round(query("SET statement_timeout = 200"));
  client.send(pipelined("SELECT n FROM a") + message('H'));
  EXPECT_EQ(client.receive('E'), "E(57014)");
  EXPECT_EQ(client.exchange(sync()), "Z(I)");
}

TEST_F(Confirmation, TheClientsOwnPauseDoesNotCountTowardsTheTimeout) {
  replies_after_one_round(query("SET statement_timeout = 2000"));
  client.send(pipelined("SELECT n FROM a"));
  std::this_thread::sleep_for(2100ms);
  client.send(sync());
  last = lease.begin_round(last, after(60s));
  std::this_thread::sleep_for(50ms);
  lease.confirm(last);
  EXPECT_THAT(client.receive(), testing::EndsWith("D(0) C(SELECT 1) Z(I)"));
}

TEST_F(Confirmation, ATimeoutEndsTheWaitOfAnyStatement) {
  replies_after_one_round(query("SET statement_timeout = 200"));
  for (const char* text : {"SET application_name = 'late'", "SHOW timezone", "DISCARD ALL",
                           "PREPARE p AS SELECT 1", "INSERT INTO a VALUES (1, 1)"}) {
    EXPECT_EQ(client.exchange(query(text)), "E(57014) Z(I)") << text;
  }
  EXPECT_THAT(client.exchange(parse("q", "TABLE a") + describe('S', "q") + sync()),
              testing::EndsWith("E(57014) Z(I)"));
}

TEST_F(Confirmation, ATimeoutEndsTheWaitOfALoneDescribe) {
  replies_after_one_round(parse("q", "TABLE a") + sync());
  replies_after_one_round(query("SET statement_timeout = 200"));
  EXPECT_EQ(client.exchange(describe('S', "q") + sync()), "E(57014) Z(I)");
  EXPECT_EQ(client.exchange(describe('S', "q") + message('H'), 'E'), "E(57014)");
}

TEST_F(Confirmation, AStatementThatChangesTheTimeoutWaitsUnderTheOldOne) {
  replies_after_one_round(query("SET statement_timeout = 200"));
  EXPECT_EQ(client.exchange(query("SET statement_timeout = 0")), "E(57014) Z(I)");
  EXPECT_EQ(client.exchange(query("SELECT n FROM a")), "E(57014) Z(I)");
}

}  // namespace
}  // namespace baton::test
