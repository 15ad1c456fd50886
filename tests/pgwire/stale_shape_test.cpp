// Parameters and sizes, for statements that are older than a schema change.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "pgwire/raw_client.h"
#include "support/test_server.h"

namespace baton::test {
namespace {

using testing::EndsWith;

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
