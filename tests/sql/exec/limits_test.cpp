// Statements whose size, not their nesting, could exhaust a stack or the planner.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <string>

#include "sql/runner/case_session.h"
#include "support/test_server.h"

namespace baton::test {
namespace {

class PlanLimits : public testing::Test {
 protected:
  PlanLimits() {
    session_.run("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)");
  }

  // The first value, or the SQLSTATE.
  std::string answer(const std::string& sql) {
    session_.send(sql);
    const Outcome outcome = *session_.receive([] { return false; });
    return outcome.error.empty() ? outcome.first_value : outcome.error.substr(6, 5);
  }

  TestServer server_;
  CaseSession session_{server_.conninfo()};
};

TEST_F(PlanLimits, ThousandsOfSubqueriesInOneFilter) {
  std::string sql = "SELECT id FROM t WHERE true";
  for (int i = 0; i < 3000; ++i) {
    sql += " AND id IN (SELECT 2)";
  }
  EXPECT_EQ(answer(sql), "2");
}

TEST_F(PlanLimits, ALongChainOfCtesIsRefused) {
  for (const char* body : {"(SELECT x FROM c{})", "MATERIALIZED (SELECT x FROM c{})",
                           "(SELECT (SELECT x FROM c{}) AS x)"}) {
    const auto chain = [&](int length) {
      std::string sql = "WITH c0 AS (SELECT 7 AS x)";
      for (int i = 0; i < length; ++i) {
        sql += fmt::format(", c{} AS ", i + 1) + fmt::format(fmt::runtime(body), i);
      }
      return sql + fmt::format(" SELECT x FROM c{}", length);
    };
    EXPECT_EQ(answer(chain(50)), "7") << body;
    EXPECT_EQ(answer(chain(900)), "54001") << body;
  }
}

TEST_F(PlanLimits, WideAndNestedJoinsArePlannedWithoutTryingEveryOrder) {
  std::string wide = "SELECT count(*) FROM t t0";
  std::string nested = "SELECT id FROM t WHERE id = t0.id";
  for (int i = 1; i <= 30; ++i) {
    wide += fmt::format(" JOIN t t{0} ON t{0}.id = t0.id", i);
    nested =
        fmt::format("SELECT x.id FROM t t{0}, LATERAL ({1}) x WHERE x.id = t{0}.id", i - 1, nested);
  }
  EXPECT_EQ(answer(wide), "2");
  EXPECT_EQ(answer(nested + " ORDER BY 1 DESC"), "2");
}

}  // namespace
}  // namespace baton::test
