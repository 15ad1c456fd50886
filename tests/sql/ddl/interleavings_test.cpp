// Schema changes parked at named points while other sessions write.
#include <gtest/gtest.h>

#include "sql/runner/stop.h"
#include "support/test_server.h"
#include "txn/scan.h"
#include "txn/transaction.h"

namespace baton::test {
namespace {

constexpr const char* kScanned = "ddl.index.scanned";
constexpr const char* kBeforeRepairs = "ddl.concurrent_index.before_repairs";
constexpr const char* kBuild = "CREATE INDEX CONCURRENTLY by_n ON t (n)";
constexpr const char* kUniqueBuild = "CREATE UNIQUE INDEX CONCURRENTLY by_n ON t (n)";

class Interleavings : public testing::Test {
 protected:
  void SetUp() override {
    run("CREATE TABLE t (id int PRIMARY KEY, n int);"
        "INSERT INTO t SELECT i, i FROM generate_series(1, 2000) AS i");
  }

  Lines run(const std::string& sql) { return other_.run(sql).rows.value_or(Lines()); }
  std::string state_of(const std::string& sql) {
    other_.send(sql);
    return state_in(await(other_));
  }

  // Runs `missed` while no writer knows of the index, and parks the build before it repairs that.
  void start_build(const char* build, const std::string& missed) {
    Stop scanned(kScanned);
    repairs_.emplace(kBeforeRepairs);
    ddl_.send(build);
    scanned.await(ddl_);
    run(missed);
    scanned.resume();
    repairs_->await(ddl_);
  }
  std::string finish_build() {
    repairs_->resume();
    return state_in(await(ddl_));
  }

  // Every row is found through the index, and deleting them all finds every entry and leaves none.
  void expect_index_matches_table() {
    const std::string lookup = "SELECT id FROM t WHERE n = 7";
    ASSERT_NE(testing::PrintToString(run("EXPLAIN " + lookup)).find("by_n"), std::string::npos);
    EXPECT_EQ(
        run("SELECT count(*) FROM t AS a WHERE NOT EXISTS "
            "(SELECT 1 FROM (SELECT id FROM t WHERE n = a.n OFFSET 0) AS b WHERE b.id = a.id)"),
        Lines{"0"});
    run("DELETE FROM t");
    EXPECT_EQ(run("SELECT pg_relation_size('by_n')"), Lines{"0"});
  }

  TestServer server_;
  CaseSession ddl_{server_.conninfo()};
  CaseSession other_{server_.conninfo()};
  std::optional<Stop> repairs_;
};

TEST_F(Interleavings, ACopyOfATableHasTheColumnsOfTheSnapshotThatFillsIt) {
  Stop described("ddl.create_as.described");
  ddl_.send("CREATE TABLE copy AS TABLE t");
  described.await(ddl_);
  run("ALTER TABLE t DROP COLUMN id, ADD COLUMN id int DEFAULT 0");
  described.resume();
  EXPECT_EQ(await(ddl_).error, "");
  EXPECT_EQ(run("SELECT max(id), max(n) FROM copy"), Lines{"0|2000"});
}

TEST_F(Interleavings, AConcurrentBuildThatTimesOutWaitsToDropItsIndex) {
  ddl_.run("SET lock_timeout = 50");
  start_build(kBuild, "UPDATE t SET n = 0 WHERE id = 1");
  run("BEGIN; UPDATE t SET n = 1 WHERE id = 1");
  Stop withdrawing("ddl.concurrent_index.withdrawal_waits");
  repairs_->resume();
  withdrawing.await(ddl_);
  run("COMMIT");
  withdrawing.resume();
  EXPECT_EQ(finish_build(), "55P03");
  EXPECT_EQ(run("SELECT relname FROM pg_class WHERE relname = 'by_n'"), Lines{});
}

TEST_F(Interleavings, AConcurrentBuildRepairsWhatItMissedAndKeepsWhatFollows) {
  start_build(kBuild,
              "UPDATE t SET n = -n WHERE id BETWEEN 10 AND 900;"
              "DELETE FROM t WHERE id IN (1, 1901, 1902, 2000);"
              "UPDATE t SET id = -id WHERE id = 1903;"
              "INSERT INTO t VALUES (0, 0), (3000, 3000)");
  run("UPDATE t SET n = -n WHERE id IN (11, 899, 1500);"
      "UPDATE t SET n = 5 WHERE id IN (12, 898);"
      "DELETE FROM t WHERE id IN (13, 897, 3000);"
      "INSERT INTO t VALUES (1, 1), (1901, 1901), (1902, 77)");
  EXPECT_EQ(run("SELECT id FROM t WHERE n = -20"), Lines{"20"}) << "the unfinished index was read";
  EXPECT_EQ(finish_build(), "");
  expect_index_matches_table();
}

TEST_F(Interleavings, ARepairWaitsForARowAndIndexesWhatSurvives) {
  start_build(kBuild, "UPDATE t SET n = -n WHERE id IN (699, 700, 701)");
  run("BEGIN; DELETE FROM t WHERE id = 700; UPDATE t SET n = 701 WHERE id = 701");
  Stop waiting("row.before_wait");
  repairs_->resume();
  waiting.await(ddl_);
  run("ROLLBACK");
  waiting.resume();
  EXPECT_EQ(finish_build(), "");
  expect_index_matches_table();
}

TEST_F(Interleavings, AStaleEntryIsNoDuplicate) {
  start_build(kUniqueBuild,
              "DELETE FROM t WHERE id = 1900; UPDATE t SET n = 1000 - n WHERE id IN (400, 600)");
  EXPECT_EQ(state_of("INSERT INTO t VALUES (0, 1900)"), "");
  EXPECT_EQ(state_of("INSERT INTO t VALUES (-1, 7)"), "23505");
  EXPECT_EQ(finish_build(), "");
  expect_index_matches_table();
}

TEST_F(Interleavings, DeletingAnUnindexedTwinLeavesTheOtherRowsEntry) {
  start_build(kUniqueBuild, "UPDATE t SET n = 7 WHERE id = 1900");
  run("DELETE FROM t WHERE id = 1900");
  EXPECT_EQ(finish_build(), "");
  EXPECT_EQ(state_of("INSERT INTO t VALUES (0, 7)"), "23505");
  expect_index_matches_table();
}

TEST_F(Interleavings, ADuplicateThatTheBuildMissedFailsIt) {
  start_build(kUniqueBuild, "INSERT INTO t VALUES (0, 7)");
  EXPECT_EQ(finish_build(), "23505");
  EXPECT_EQ(state_of("INSERT INTO t VALUES (-1, 8)"), "");
}

TEST_F(Interleavings, AConcurrentBuildSurvivesARewriteOnceItIsPublished) {
  start_build(kBuild, "UPDATE t SET n = -1 WHERE id = 1");
  run("ALTER TABLE t ALTER COLUMN id TYPE bigint USING -id");
  EXPECT_EQ(finish_build(), "");
  expect_index_matches_table();
}

TEST_F(Interleavings, AConcurrentBuildNoticesThatItsTableIsGone) {
  start_build(kBuild, "DELETE FROM t WHERE id = 1");
  run("DROP TABLE t");
  EXPECT_EQ(finish_build(), "42704");
}

TEST_F(Interleavings, ATreeBuiltForAnEarlierShapeIsNotPublished) {
  for (const char* change : {"TRUNCATE t", "ALTER TABLE t DROP COLUMN n"}) {
    Stop scanned(kScanned);
    ddl_.send(kBuild);
    scanned.await(ddl_);
    run(change);
    scanned.resume();
    EXPECT_EQ(state_in(await(ddl_)), "40001") << change;
  }
}

TEST_F(Interleavings, AnAlterThatResolvedItsNameEarlyChangesTheTableThatHasItNow) {
  Stop resolved("ddl.before_lock");
  ddl_.send("ALTER TABLE t ADD COLUMN extra int DEFAULT 5");
  resolved.await(ddl_);
  run("ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT 1 AS id");
  resolved.resume();
  EXPECT_EQ(state_in(await(ddl_)), "");
  EXPECT_EQ(run("SELECT * FROM t"), Lines{"1|5"});
  EXPECT_EQ(run("SELECT * FROM old WHERE id = 1"), Lines{"1|1"});
}

// PostgreSQL once lost an invalidation that came while the entry was being built.
TEST_F(Interleavings, ACatalogThatWasBeingLoadedDuringAChangeDoesNotHideIt) {
  CaseSession reader(server_.conninfo());
  reader.run("PREPARE lookup AS SELECT n FROM t WHERE id = 1");
  ddl_.run("BEGIN; ALTER TABLE t DROP COLUMN n; ALTER TABLE t ADD COLUMN n int DEFAULT 5");
  run("BEGIN; CREATE TABLE unrelated ()");
  Stop loaded("catalog.loaded");
  run("COMMIT");
  reader.send("EXECUTE lookup");
  loaded.await(reader);
  ddl_.run("COMMIT");
  loaded.resume();
  EXPECT_EQ(await(reader).error, "");
  EXPECT_EQ(reader.run("EXECUTE lookup").rows, Lines{"5"});
  EXPECT_EQ(run("SELECT n FROM t WHERE id = 1"), Lines{"5"});
}

// PostgreSQL once let a session write back a stale "has no index" after another had rolled back.
TEST_F(Interleavings, AShapeCachedAcrossARolledBackIndexDoesNotHideTheNextOne) {
  CaseSession stale(server_.conninfo());
  stale.run("PREPARE add AS INSERT INTO t VALUES ($1, $1); EXECUTE add(3000)");
  ddl_.run("BEGIN; CREATE INDEX by_id ON t (id DESC)");
  EXPECT_EQ(stale.run("SELECT count(*) FROM t").rows, Lines{"2001"});
  ddl_.run("ROLLBACK");
  stale.run("BEGIN; SELECT 1 FROM t LIMIT 1");
  ddl_.run("CREATE INDEX by_n ON t (n)");
  stale.run("EXECUTE add(3001); ALTER TABLE t SET (fillfactor = 90); EXECUTE add(3002); COMMIT");
  expect_index_matches_table();
}

TEST_F(Interleavings, ACounterLeavesNoRowOnceNothingCanReachIt) {
  const auto count_counters = [&] {
    server_.store->clean_up();
    txn::Transaction reader(*server_.store);
    const txn::View view = reader.begin_statement(txn::Transaction::Intent::kRead);
    return txn::Scan(view.of(txn::kCounterTree), {"", "\xff"}, txn::Direction::kForward)
        .next(100)
        .size();
  };
  const std::string create = "CREATE TABLE u (n serial); INSERT INTO u DEFAULT VALUES;";
  const std::size_t before = count_counters();
  run("BEGIN;" + create + "ROLLBACK");
  EXPECT_EQ(count_counters(), before);
  run(create + "TRUNCATE u RESTART IDENTITY; INSERT INTO u DEFAULT VALUES");
  run("BEGIN; DROP TABLE u; ROLLBACK");
  ddl_.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  EXPECT_EQ(count_counters(), before + 2);
  run("DROP TABLE u");
  EXPECT_EQ(count_counters(), before + 2);
  ddl_.run("COMMIT");
  EXPECT_EQ(count_counters(), before);
}

TEST_F(Interleavings, ReadersGoOnWhileAnIndexIsBuilt) {
  Stop scanned(kScanned);
  ddl_.send("CREATE INDEX by_n ON t (n)");
  scanned.await(ddl_);
  EXPECT_EQ(run("SELECT id FROM t WHERE n = 7"), Lines{"7"});
  scanned.resume();
  EXPECT_EQ(state_in(await(ddl_)), "");
}

}  // namespace
}  // namespace baton::test
