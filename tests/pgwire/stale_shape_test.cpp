// Parameters and sizes, for statements that are older than a schema change.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "pgwire/raw_client.h"
#include "support/test_server.h"

namespace baton::test {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

class StaleShape : public testing::Test {
 protected:
  TestServer server;
  RawClient admin{server.conninfo()};
  RawClient client{server.conninfo()};
};

TEST_F(StaleShape, AParameterHasTheLabelsOfItsSnapshot) {
  admin.exchange(query("CREATE TYPE state AS ENUM ('a', 'b')"));
  client.exchange(query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"));
  admin.exchange(
      query("ALTER TYPE state RENAME VALUE 'b' TO 'c'; ALTER TYPE state RENAME VALUE 'a' TO 'b'"));
  EXPECT_EQ(
      client.exchange(parse("", "SELECT $1::state") + bind("", "", {"b"}) + execute() + sync()),
      "1 2 D(b) C(SELECT 1) Z(T)");
}

TEST_F(StaleShape, AWriterThatWaitsReadsItsParametersAsTheNewType) {
  admin.exchange(query("CREATE TABLE t (v real)"));
  admin.exchange(query("BEGIN; ALTER TABLE t ALTER v TYPE numeric"));
  client.send(parse("", "INSERT INTO t VALUES ($1)") + bind("", "", {"7654321.01"}) + execute() +
              sync());
  RawClient observer(server.conninfo());
  await_activity(observer, client, "wait_event_type = 'Lock'");
  admin.exchange(query("COMMIT"));
  client.receive();
  EXPECT_THAT(admin.exchange(query("TABLE t")), HasSubstr("D(7654321.01)"));
}

TEST_F(StaleShape, AnUnnamedReaderHasTheColumnsOfItsBind) {
  admin.exchange(query("CREATE TABLE t AS SELECT 1 AS a"));
  client.exchange(parse("", "TABLE t") + message('H'), '1');
  admin.exchange(query("ALTER TABLE t ADD b int"));
  client.exchange(bind("", "") + message('H'), '2');
  admin.exchange(query("ALTER TABLE t ADD c int"));
  EXPECT_EQ(client.exchange(describe('P', "") + execute() + sync()),
            "T(a,b) D(1,NULL) C(SELECT 1) Z(I)");
}

TEST(EndedSnapshot, CannotMeasureATreeThatHasBeenFreed) {
  const TempDir dir;
  const auto store = txn::Store::open_standalone(
      {.storage = {.dir = dir.path(), .memory_bytes = 64 << 20}, .retention_bytes = 1 << 20});
  pgwire::Server server(TestServer::default_options());
  server.attach(*store);
  RawClient admin(TestServer::conninfo_of(server));
  RawClient reader(TestServer::conninfo_of(server));
  admin.exchange(
      query("CREATE TABLE t AS SELECT generate_series(1, 1000) AS id;"
            "CREATE TABLE hot AS SELECT '' AS pad FROM t"));
  reader.exchange(query("BEGIN; DECLARE c CURSOR FOR SELECT pg_total_relation_size('t')"));
  admin.exchange(query("TRUNCATE t"));
  for (int round = 0; round < 8; ++round) {
    admin.exchange(query("UPDATE hot SET pad = repeat(md5(random()::text), 20)"));
    store->clean_up();
  }
  EXPECT_THAT(reader.exchange(query("FETCH c")), EndsWith("E(40001) Z(E)"));
}

}  // namespace
}  // namespace baton::test
