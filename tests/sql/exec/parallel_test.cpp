// A query in pieces, parked inside one of them while the data and the floor move on.
#include <gtest/gtest.h>

#include "sql/runner/stop.h"
#include "support/test_server.h"
#include "txn/core.h"

namespace baton::test {
namespace {

class ParallelQuery : public testing::Test {
 protected:
  static constexpr const char* kQuery = "SELECT count(*), sum(n) FROM t";

  void SetUp() override {
    writer_.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int);"
        "INSERT INTO t SELECT i, 1 FROM generate_series(1, 5000) AS i");
    reader_.run("SET debug_parallel_query = on");
    const Outcome plan = reader_.run(std::string("EXPLAIN ") + kQuery);
    ASSERT_NE(plan.rows->back().find("Parallel Seq Scan"), std::string::npos);
    stop_.emplace("stage.before_piece");
    reader_.send(kQuery);
    stop_->await(reader_);
    writer_.run("UPDATE t SET n = 2; DELETE FROM t WHERE id % 3 <> 0");
  }

  Outcome resume() {
    stop_->resume();
    return await(reader_);
  }

  TestServer server_;
  CaseSession reader_{server_.conninfo()};
  CaseSession writer_{server_.conninfo()};
  std::optional<Stop> stop_;
};

TEST_F(ParallelQuery, EveryPieceReadsTheStatementsSnapshot) {
  server_.store->clean_up();
  EXPECT_EQ(resume().rows, Lines{"5000|5000"});
  EXPECT_EQ(reader_.run(kQuery).rows, Lines{"1666|3332"});
}

TEST_F(ParallelQuery, FailsWhenItsSnapshotIsRevoked) {
  txn::Core& core = server_.store->core();
  core.pins.force_floor(core.order.published()->xmin(), txn::Revocation::kRetentionLimit);
  EXPECT_EQ(state_in(resume()), "40001");
  EXPECT_EQ(reader_.run(kQuery).rows, Lines{"1666|3332"});
}

}  // namespace
}  // namespace baton::test
