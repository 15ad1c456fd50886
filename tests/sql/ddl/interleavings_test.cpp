// Schema changes parked at named points while other sessions write.
#include <gtest/gtest.h>

#include <atomic>

#include "base/schedule_point.h"
#include "runtime/task.h"
#include "sql/runner/case_session.h"
#include "support/test_server.h"

namespace baton::test {
namespace {

Outcome await(CaseSession& session) {
  return *session.receive([] { return false; });
}

// The SQLSTATE, or nothing for success.
std::string state_in(const Outcome& outcome) {
  return outcome.error.empty() ? "" : outcome.error.substr(6, 5);
}

// Runs a statement until it reaches a point, after passing it `skip` times.
class Parked {
 public:
  Parked(CaseSession& session, const std::string& sql, std::string point, int skip = 0)
      : session_(session), skip_(skip), hook_(std::move(point), [this] { park(); }) {
    session.send(sql);
    while (!reached_ && !(early_ = session.receive([&] { return reached_.load(); }))) {
    }
    EXPECT_FALSE(early_.has_value()) << sql << " never reached the point";
  }
  ~Parked() { resumed_ = true; }

  std::string finish() {
    resumed_ = true;
    return state_in(early_ ? *early_ : await(session_));
  }

 private:
  // The fiber sleeps, so that other sessions on its worker go on.
  void park() {
    if (skip_-- == 0) {
      for (reached_ = true; !resumed_;) {
        runtime::sleep_for(std::chrono::milliseconds(1));
      }
    }
  }

  CaseSession& session_;
  std::optional<Outcome> early_;
  std::atomic<int> skip_;
  std::atomic<bool> reached_ = false;
  std::atomic<bool> resumed_ = false;
  ScheduleHook hook_;
};

constexpr const char* kBeforeBatch = "ddl.concurrent_index.before_batch";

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
};

TEST_F(Interleavings, AConcurrentBuildKeepsChangesOnBothSidesOfItsPosition) {
  Parked build(ddl_, "CREATE INDEX CONCURRENTLY by_n ON t (n)", kBeforeBatch, 2);
  run("UPDATE t SET n = -n WHERE id IN (10, 1900);"
      "DELETE FROM t WHERE id IN (11, 1901);"
      "UPDATE t SET id = id + 5000 WHERE id = 12;"
      "UPDATE t SET id = -id WHERE id = 1902;"
      "INSERT INTO t VALUES (0, 0), (3000, 3000)");
  EXPECT_EQ(run("SELECT id FROM t WHERE n = 1999"), Lines{"1999"})
      << "the half-built index was read";
  EXPECT_EQ(build.finish(), "");
  expect_index_matches_table();
}

TEST_F(Interleavings, AConcurrentBuildWaitsForARowAndIndexesWhatSurvives) {
  Parked build(ddl_, "CREATE INDEX CONCURRENTLY by_n ON t (n)", kBeforeBatch);
  run("BEGIN; DELETE FROM t WHERE id = 700; UPDATE t SET n = -1 WHERE id = 701");
  const ScheduleHook waiting("row.before_wait", [this] { other_.send("ROLLBACK"); });
  EXPECT_EQ(build.finish(), "");
  await(other_);
  expect_index_matches_table();
}

TEST_F(Interleavings, DeletingAnUnindexedTwinLeavesTheOtherRowsEntry) {
  run("UPDATE t SET n = 7 WHERE id = 1900");
  Parked build(ddl_, "CREATE UNIQUE INDEX CONCURRENTLY by_n ON t (n)", kBeforeBatch, 1);
  run("DELETE FROM t WHERE id = 1900");
  EXPECT_EQ(build.finish(), "");
  EXPECT_EQ(state_of("INSERT INTO t VALUES (0, 7)"), "23505");
  expect_index_matches_table();
}

TEST_F(Interleavings, ADuplicateOfARowNotYetIndexedFailsTheBuild) {
  Parked build(ddl_, "CREATE UNIQUE INDEX CONCURRENTLY by_n ON t (n)", kBeforeBatch, 1);
  EXPECT_EQ(state_of("INSERT INTO t VALUES (0, 7)"), "23505");
  run("INSERT INTO t VALUES (0, 1900)");
  EXPECT_EQ(build.finish(), "23505");
  run("INSERT INTO t VALUES (-1, 7)");
}

TEST_F(Interleavings, AConcurrentBuildSurvivesARewriteThatReordersTheTable) {
  Parked build(ddl_, "CREATE INDEX CONCURRENTLY by_n ON t (n)", kBeforeBatch, 1);
  run("ALTER TABLE t ALTER COLUMN id TYPE bigint USING -id");
  EXPECT_EQ(build.finish(), "");
  expect_index_matches_table();
}

TEST_F(Interleavings, AConcurrentBuildNoticesThatItsTableIsGone) {
  Parked build(ddl_, "CREATE INDEX CONCURRENTLY by_n ON t (n)", "ddl.concurrent_index.filled");
  run("DROP TABLE t");
  EXPECT_EQ(build.finish(), "42704");
}

TEST_F(Interleavings, AnAlterThatResolvedItsNameEarlyChangesTheTableThatHasItNow) {
  Parked alter(ddl_, "ALTER TABLE t ADD COLUMN extra int DEFAULT 5", "ddl.before_lock");
  run("ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT 1 AS id");
  EXPECT_EQ(alter.finish(), "");
  EXPECT_EQ(run("SELECT * FROM t"), Lines{"1|5"});
  EXPECT_EQ(run("SELECT * FROM old WHERE id = 1"), Lines{"1|1"});
}

TEST_F(Interleavings, ReadersGoOnWhileAnIndexIsBuilt) {
  Parked build(ddl_, "CREATE INDEX by_n ON t (n)", "ddl.index.scanned");
  EXPECT_EQ(run("SELECT id FROM t WHERE n = 7"), Lines{"7"});
  EXPECT_EQ(build.finish(), "");
}

}  // namespace
}  // namespace baton::test
