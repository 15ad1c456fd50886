// Logging in, limits, cancelling, and clients that misbehave.
#include "pgwire/server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <thread>

#include "base/schedule_point.h"
#include "pgwire/raw_client.h"
#include "support/test_server.h"

namespace baton::test {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::HasSubstr;
using testing::MatchesRegex;

constexpr std::int32_t kVersion3 = 3 << 16;
constexpr const char* kEndlessRows =
    "SELECT repeat('x', 10000) FROM generate_series(1, 1000000000)";

std::string refusal(const std::string& conninfo) {
  return PQerrorMessage(connect_libpq(conninfo).get());
}

TEST(Login, NeedsTheRightUserPasswordAndDatabase) {
  const TestServer node;
  EXPECT_EQ(refusal(node.conninfo()), "");
  EXPECT_THAT(refusal(node.conninfo() + " password=wrong"),
              HasSubstr("password authentication failed for user \"baton\""));
  EXPECT_THAT(refusal(node.conninfo() + " user=guest"),
              HasSubstr("password authentication failed for user \"guest\""));
  EXPECT_THAT(refusal(node.conninfo() + " dbname=other"),
              HasSubstr("database \"other\" does not exist"));
  EXPECT_EQ(RawClient(node.server.port())
                .exchange(startup(kVersion3, {"user", "baton"}) + query("SELECT 1")),
            "R(10) E(08P01) (closed)");
}

TEST(Login, AppliesAndReportsSettings) {
  const TestServer node;
  RawClient client(node.conninfo() + R"( options='-c TimeZone=Asia/Tokyo --app.note=a\\ b')");
  EXPECT_EQ(PQserverVersion(client.libpq()), 150000);
  EXPECT_STREQ(PQparameterStatus(client.libpq(), "TimeZone"), "Asia/Tokyo");
  EXPECT_STREQ(PQparameterStatus(client.libpq(), "in_hot_standby"), "off");
  EXPECT_THAT(client.exchange(query("SET app.note = c; RESET ALL; SHOW app.note")),
              HasSubstr("D(a b)"));
  EXPECT_THAT(refusal(node.conninfo() + " options=-cnope=1"), HasSubstr("unrecognized"));
}

TEST(Login, DeclinesEncryptionAndNewerProtocols) {
  const TestServer node;
  RawClient client(node.server.port());
  client.send(int32(8) + int32(80877103));
  EXPECT_EQ(client.receive_bytes(1), "N");
  EXPECT_EQ(client.exchange(startup(kVersion3 + 2, {"user", "baton"}), 'R'), "v(196608) R(10)");
  EXPECT_EQ(RawClient(node.server.port()).exchange(startup(2 << 16, {})), "E(0A000) (closed)");
  EXPECT_EQ(RawClient(node.server.port()).exchange("GET / HTTP/1.0\r\n\r\n"), "E(08P01) (closed)");
}

TEST(Limits, AnUnauthenticatedClientIsDropped) {
  pgwire::ServerOptions options = TestServer::default_options();
  options.authentication_timeout = 1ms;
  const TestServer node(options);
  EXPECT_EQ(RawClient(node.server.port()).receive(), "E(57014) (closed)");
}

TEST(Limits, ConnectionsAndMessagesAreBounded) {
  pgwire::ServerOptions options = TestServer::default_options();
  options.max_connections = 1;
  options.max_message_bytes = 1000;
  const TestServer node(options);
  RawClient client(node.conninfo());
  EXPECT_THAT(refusal(node.conninfo()), HasSubstr("too many clients"));
  EXPECT_EQ(client.exchange("Q" + int32(1001)), "E(08P01) (closed)");
  EXPECT_EQ(refusal(node.conninfo()), "");
}

TEST(Limits, SilentConnectionsCannotKeepAClientOut) {
  pgwire::ServerOptions options = TestServer::default_options();
  options.max_connections = 1;
  options.spare_connections = 1;
  const TestServer node(options);
  RawClient oldest(node.server.port());
  const RawClient newer(node.server.port());
  EXPECT_EQ(refusal(node.conninfo()), "");
  EXPECT_EQ(oldest.receive(), "E(53300) (closed)");
}

TEST(Limits, AHeldCursorSpillsAndAScrollCursorIsRefusedPastTheBudget) {
  pgwire::ServerOptions options = TestServer::default_options();
  options.workspace.memory_bytes = 1 << 20;
  const TestServer node(options);
  RawClient client(node.conninfo());
  const std::string rows = "FOR SELECT n, repeat('x', n % 200) FROM generate_series(1, 50000) AS n";
  EXPECT_EQ(client.exchange(query("DECLARE c SCROLL CURSOR WITH HOLD " + rows)), "E(53200) Z(I)");
  EXPECT_EQ(client.exchange(query("DECLARE c CURSOR WITH HOLD " + rows)), "C(DECLARE CURSOR) Z(I)");
  EXPECT_EQ(client.exchange(query("FETCH ABSOLUTE 49803 c; MOVE ALL c")),
            "T(n,repeat) D(49803,xxx) C(FETCH 1) C(MOVE 197) Z(I)");
}

TEST(Server, RefusesAndEndsSessionsUntilAttachedAgain) {
  TestServer node;
  RawClient writer(node.conninfo());
  writer.exchange(query("CREATE TABLE t (id int)"));
  writer.exchange(query("BEGIN; INSERT INTO t VALUES (1)"));
  node.server.refuse("catching up");
  EXPECT_EQ(writer.receive(), "E(57P01) (closed)");
  EXPECT_THAT(refusal(node.conninfo()), HasSubstr("catching up"));
  node.server.detach();
  EXPECT_EQ(node.server.connection_count(), 0);
  node.server.attach(*node.store);
  EXPECT_EQ(RawClient(node.conninfo()).exchange(query("TABLE t")), "T(id) C(SELECT 0) Z(I)");
}

TEST(Server, ALargeRollbackDoesNotHoldUpAStepDown) {
  constexpr int kRows = 20'000;
  TestServer node;
  RawClient writer(node.conninfo());
  writer.exchange(query(
      fmt::format("CREATE TABLE t (id int); INSERT INTO t SELECT generate_series(1, {})", kRows)));
  writer.exchange(query("BEGIN; DELETE FROM t"));
  std::atomic<int> undone = 0;
  const ScheduleHook hook("undo.after_change", [&] { ++undone; });
  node.server.detach();
  EXPECT_LT(undone, kRows / 2);
  node.server.attach(*node.store);
  EXPECT_EQ(RawClient(node.conninfo()).exchange(query("DELETE FROM t")),
            fmt::format("C(DELETE {}) Z(I)", kRows));
}

TEST(Server, ALoginThatWaitsToReadItsRoleDoesNotHoldUpAStepDown) {
  TestServer node;
  node.store->set_read_lease(Clock::now());
  RawClient client(node.server.port());
  client.send(startup(kVersion3, {"user", "guest"}));
  while (node.server.connection_count() == 0) {
    std::this_thread::sleep_for(1ms);
  }
  node.server.detach();
  EXPECT_EQ(client.receive(), "E(57P01) (closed)");
}

TEST(Server, SessionsThatShareAPlanKeepTheirOwnPathsSettingsAndSequences) {
  pgwire::ServerOptions options = TestServer::default_options();
  options.workers = 1;
  const TestServer node(options);
  const auto run = [](RawClient& client, const char* text) {
    return client.exchange(pipelined(text) + sync());
  };
  const char* insert = "INSERT INTO t DEFAULT VALUES RETURNING *, current_setting('app.name')";
  RawClient(node.conninfo()).exchange(query(R"(
      CREATE TABLE t (id serial, note text DEFAULT current_setting('app.name')
                      CHECK (note = current_setting('app.name')));
      CREATE SCHEMA s;
      CREATE TABLE s.t (other int DEFAULT 7))"));
  RawClient second(node.conninfo() + " options=-capp.name=second");
  {
    RawClient first(node.conninfo() + " options=-capp.name=first");
    EXPECT_THAT(run(first, insert), HasSubstr("D(1,first,first)"));
    EXPECT_THAT(run(second, insert), HasSubstr("D(2,second,second)"));
    EXPECT_THAT(run(first, "SELECT lastval()"), HasSubstr("D(1)"));
    EXPECT_THAT(run(second, "SELECT lastval()"), HasSubstr("D(2)"));
    first.exchange(query("SET search_path = s"));
    EXPECT_THAT(run(first, insert), HasSubstr("D(7,first)"));
    first.exchange(query("RESET search_path; BEGIN; ALTER TABLE t ADD secret int DEFAULT 9"));
    EXPECT_THAT(run(first, "TABLE t"), HasSubstr("D(1,first,9)"));
    EXPECT_THAT(run(second, "TABLE t"), HasSubstr("D(1,first) D(2,second)"));
  }
  EXPECT_THAT(run(second, insert), HasSubstr("D(3,second,second)"));
}

TEST(Server, ReportsACommitsPositionWithItsReply) {
  const TestServer node;
  RawClient client(node.conninfo() + " options=-cbaton.report_commit_lsn=on");
  EXPECT_THAT(client.exchange(query("CREATE TABLE t (id int)")),
              MatchesRegex(R"(C\(CREATE TABLE\) S\(baton.commit_lsn=0/[0-9A-F]+\) Z\(I\))"));
  EXPECT_EQ(client.exchange(query("TABLE t")), "T(id) C(SELECT 0) Z(I)");
}

TEST(Cancel, StopsOnlyARunningStatementAndNeedsTheKey) {
  const TestServer node;
  RawClient client(node.conninfo());
  RawClient observer(node.conninfo());
  cancel(client);
  client.send(query("SELECT pg_sleep(1000)"));
  await_activity(observer, client, "state = 'active'");
  const std::string wrong_key = int32(PQbackendPID(client.libpq())) + int32(0);
  EXPECT_EQ(RawClient(node.server.port()).exchange(int32(16) + int32(80877102) + wrong_key),
            "(closed)");
  await_activity(observer, client, "state = 'active'");
  cancel(client);
  EXPECT_THAT(client.receive(), EndsWith("E(57014) Z(I)"));
  EXPECT_EQ(client.exchange(query("SELECT 1 AS n")), "T(n) D(1) C(SELECT 1) Z(I)");
}

TEST(BadClients, OneThatStopsReadingHoldsUpNobodyAndCanBeCancelled) {
  pgwire::ServerOptions options = TestServer::default_options();
  options.workers = 1;
  const TestServer node(options);
  RawClient stalled(node.conninfo());
  RawClient other(node.conninfo());
  stalled.send(query(kEndlessRows));
  await_activity(other, stalled, "state = 'active'");
  cancel(stalled);
  EXPECT_TRUE(stalled.receive().ends_with("E(57014) Z(I)"));
}

TEST(BadClients, OneThatStopsReadingLosesItsSessionIfOthersWaitForItsLocks) {
  const TestServer node;
  RawClient other(node.conninfo());
  other.exchange(query("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)"));
  RawClient harmless(node.conninfo());
  RawClient blocking(node.conninfo());
  harmless.exchange(query("BEGIN; DELETE FROM t WHERE id = 1"));
  blocking.exchange(query("BEGIN; DELETE FROM t WHERE id = 2"));
  harmless.send(query(kEndlessRows));
  await_activity(other, harmless, "state = 'active'");
  blocking.send(query(kEndlessRows));
  EXPECT_EQ(other.exchange(query("DELETE FROM t WHERE id = 2")), "C(DELETE 1) Z(I)");
  cancel(harmless);
  EXPECT_TRUE(harmless.receive().ends_with("E(57014) Z(E)"));
}

TEST(BadClients, OneThatStopsReadingGivesUpItsSnapshotInTheEnd) {
  pgwire::ServerOptions options = TestServer::default_options();
  options.stall_timeout = 1ms;
  const TestServer node(options);
  RawClient stalled(node.conninfo());
  stalled.exchange(query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()"));
  ASSERT_FALSE(node.store->horizon_holders().empty());
  stalled.send(query(kEndlessRows));
  while (node.server.connection_count() != 0) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_TRUE(node.store->horizon_holders().empty());
}

TEST(BadClients, OneThatVanishesMidStatementLosesItsLocks) {
  const TestServer node;
  RawClient other(node.conninfo());
  other.exchange(query("CREATE TABLE t (id int PRIMARY KEY)"));
  {
    RawClient vanishing(node.conninfo());
    vanishing.exchange(query("BEGIN; INSERT INTO t VALUES (1)"));
    vanishing.send(query("SELECT pg_sleep(1000)"));
  }
  EXPECT_EQ(other.exchange(query("INSERT INTO t VALUES (1)")), "C(INSERT 0 1) Z(I)");
}

TEST(BadClients, APipelineWithNoSyncIsNotCommitted) {
  const TestServer node;
  RawClient client(node.conninfo());
  client.exchange(query("CREATE TABLE t (id int PRIMARY KEY)"));
  EXPECT_EQ(client.exchange(pipelined("INSERT INTO t VALUES (1)") + message('X')), "(closed)");
  EXPECT_EQ(RawClient(node.conninfo()).exchange(query("TABLE t")), "T(id) C(SELECT 0) Z(I)");
}

}  // namespace
}  // namespace baton::test
