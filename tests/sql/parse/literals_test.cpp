#include "sql/parse/literals.h"

#include <gtest/gtest.h>

#include "sql/parse/parse.h"

namespace baton::sql {
namespace {

std::string pattern_of(std::string_view text) {
  std::string found;
  return for_each_pattern(text, [&](PatternedStatement& each) { found += each.pattern; }) ? found
                                                                                          : "";
}

std::string lifted_literals(std::string_view text) {
  const ast::QueryPtr query = *parse(text)[0].as<ast::QueryPtr>();
  std::string lifted;
  for_each_pattern(text, [&](PatternedStatement& statement) {
    const std::vector<bool> marks = liftable(*query, text, statement.literals);
    for (const WrittenLiteral& literal : statement.literals) {
      lifted += marks[literal.number] ? std::string(literal.text) + " " : "";
    }
  });
  return lifted;
}

TEST(Literals, OfOneTypeMakeOnePattern) {
  EXPECT_EQ(pattern_of("SELECT f(1, 2.5, 'a')"), pattern_of("SELECT f(-70, 0.1, 'it''s; --')"));
  EXPECT_NE(pattern_of("SELECT 1"), pattern_of("SELECT 2147483648"));
  EXPECT_NE(pattern_of("SELECT 1"), pattern_of("SELECT 1.0"));
  EXPECT_NE(pattern_of("SELECT (1::text)"), pattern_of("SELECT (-1::text)"));
  EXPECT_NE(pattern_of("SELECT a1"), pattern_of("SELECT a2"));
  EXPECT_EQ(pattern_of("SELECT E'\\''"), "");
  EXPECT_EQ(pattern_of("SELECT 'open''"), "");
}

TEST(Literals, AreLiftedOnlyWhereTheyAreValues) {
  EXPECT_EQ(lifted_literals("UPDATE t SET a = a + -1.5 WHERE id = 2 AND b LIKE 'x%'"), "-1.5 2 ");
  EXPECT_EQ(lifted_literals("INSERT INTO t VALUES (1, now(), 'a' || 3)"), "1 'a' 3 ");
  EXPECT_EQ(lifted_literals("SELECT a + 1 FROM t WHERE b = 2 GROUP BY a + 1 ORDER BY 1 LIMIT 3"),
            "2 ");
  EXPECT_EQ(lifted_literals("DELETE FROM t WHERE 1 = 1 AND a IN (2, 3)"), "2 3 ");
  EXPECT_EQ(lifted_literals("SELECT -(1), 'a'\n'b', 2::numeric(3)"), "2 ");
}

}  // namespace
}  // namespace baton::sql
