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

TEST_F(PlanLimits, AChainOfCtesMayBeLongerThanThePlannersStack) {
  for (const char* link :
       {"SELECT x + 0 AS x FROM c{} WHERE x > 0", "SELECT id FROM t WHERE id IN (TABLE c{})",
        "SELECT x FROM c{} JOIN t ON id = x GROUP BY x"}) {
    std::string sql = "WITH c0 (x) AS (SELECT id FROM t)";
    for (int i = 0; i < 120; ++i) {
      sql += fmt::format(", c{} (x) AS ({})", i + 1, fmt::format(fmt::runtime(link), i));
    }
    EXPECT_EQ(answer(sql + " SELECT x FROM c120 WHERE x = 2"), "2") << link;
  }
}

TEST_F(PlanLimits, AChainOfDeepCtesIsRefused) {
  for (const char* level : {"SELECT x + 0 AS x FROM ({}) s LIMIT 1", "SELECT ({}) AS x"}) {
    for (const char* keyword : {"", "MATERIALIZED"}) {
      const auto chain = [&](int length) {
        std::string sql = "WITH c0 AS (SELECT 7 AS x)";
        for (int i = 0; i < length; ++i) {
          std::string body = fmt::format("SELECT x FROM c{}", i);
          for (int depth = 0; depth < 20; ++depth) {
            body = fmt::format(fmt::runtime(level), body);
          }
          sql += fmt::format(", c{} AS {} ({})", i + 1, keyword, body);
        }
        return sql + fmt::format(" SELECT x FROM c{}", length);
      };
      EXPECT_EQ(answer(chain(2)), "7") << level << keyword;
      EXPECT_EQ(answer(chain(250)), "54001") << level << keyword;
    }
  }
}

TEST_F(PlanLimits, WideAndNestedJoinsArePlannedWithoutTryingEveryOrder) {
  std::string wide = "SELECT count(*) FROM t t0";
  std::string nested = "SELECT id FROM t WHERE id = t0.id";
  for (int i = 1; i <= 22; ++i) {
    wide += fmt::format(" JOIN t t{0} ON t{0}.id = t0.id", i);
    nested =
        fmt::format("SELECT x.id FROM t t{0}, LATERAL ({1}) x WHERE x.id = t{0}.id", i - 1, nested);
  }
  EXPECT_EQ(answer(wide), "2");
  EXPECT_EQ(answer(nested + " ORDER BY 1 DESC"), "2");
}

}  // namespace
}  // namespace baton::test
