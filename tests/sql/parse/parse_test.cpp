#include "sql/parse/parse.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

#include "sql/parse/print.h"

namespace baton::sql {
namespace {

using testing::HasSubstr;

SqlError error_of(std::string_view text) {
  try {
    parse(text);
  } catch (const SqlError& error) {
    return error;
  }
  return {sqlstate::kSuccessfulCompletion, "it parsed"};
}

std::string repeat(std::string_view piece, int times) {
  std::string text;
  for (int i = 0; i < times; ++i) {
    text += piece;
  }
  return text;
}

TEST(Parse, SplitsStatementsAndSkipsEmptyOnes) {
  const std::string text = "BEGIN;; SELECT ';' -- ;\n;COMMIT";
  const auto statements = parse(text);
  ASSERT_EQ(statements.size(), 3);
  EXPECT_EQ(text.substr(statements[1].offset, statements[1].length), " SELECT ';' -- ;\n");
  EXPECT_EQ(text.substr(statements[2].offset, statements[2].length), "COMMIT");
  EXPECT_TRUE(parse(" /* nothing */ ").empty());
}

TEST(Parse, PlacesSyntaxErrorsInBytes) {
  const std::string text = "SELECT 'éé' FROM FROM";
  const SqlError error = error_of(text);
  EXPECT_EQ(error.state, sqlstate::kSyntaxError);
  EXPECT_EQ(error.offset, text.rfind("FROM"));
  EXPECT_EQ(error_of("SELECT 1 +").offset, 10);
}

TEST(Parse, TellsTiesFromAPlainLimit) {
  EXPECT_FALSE(parse_query("SELECT 1")->with_ties);
  EXPECT_FALSE(parse_query("SELECT 1 ORDER BY 1 LIMIT 1")->with_ties);
  EXPECT_TRUE(parse_query("SELECT 1 ORDER BY 1 FETCH FIRST 1 ROW WITH TIES")->with_ties);
}

TEST(Parse, NamesWhatItCannotCarry) {
  const std::pair<const char*, const char*> cases[] = {
      {"SELECT 1; /* c */ create or replace rule r as on insert to t do nothing",
       "a rule other than"},
      {"DROP OPERATOR + (int, int)", "DROP OPERATOR"},
      {"LOAD 'a'", "LOAD"},
      {"CREATE INDEX ON t USING brin (a)", "brin"},
      {"ALTER TABLE t SET TABLESPACE fast", "TABLESPACE"},
      {"INSERT INTO t (a[1]) VALUES (1)", "element"},
      {"COPY t FROM '/a/file'", "file"},
      {"PREPARE TRANSACTION 'a'", "two-phase"},
  };
  for (const auto& [text, name] : cases) {
    const SqlError error = error_of(text);
    EXPECT_EQ(error.state, sqlstate::kFeatureNotSupported) << text;
    EXPECT_THAT(error.message, HasSubstr(name));
  }
}

TEST(Parse, RefusesDeepNesting) {
  for (const std::string& text :
       {"SELECT 1" + repeat("+1", kMaxNestingDepth),
        "SELECT " + repeat("(", 20000) + "1" + repeat(")", 20000),
        "SELECT 1" + repeat(" UNION SELECT 1", kMaxNestingDepth),
        "SELECT a" + repeat("[1]", kMaxNestingDepth),
        "SELECT FROM a" + repeat(", a", kMaxNestingDepth),
        // The grammar itself walks down this chain, to place its complaint about two ORDER BYs.
        "(SELECT 1 ORDER BY 1) ORDER BY 1" + repeat("+f(1,1)", 50000)}) {
    EXPECT_EQ(error_of(text).state, sqlstate::kStatementTooComplex) << text.substr(0, 40);
  }
}

TEST(Parse, LimitsTokensButNotTheLengthOfOne) {
  EXPECT_EQ(error_of("SELECT 1 IN (1" + repeat(",1", kMaxTokens / 2) + ")").state,
            sqlstate::kProgramLimitExceeded);
  EXPECT_EQ(parse("SELECT '" + repeat("1+", kMaxTokens) + "' /* ( */").size(), 1);
}

TEST(Parse, ReportsAScannerErrorInALongText) {
  const std::string text = "SELECT 1" + repeat(", 1", 10000) + ", 'never closed";
  for (int attempt = 0; attempt < 10; ++attempt) {  // PostgreSQL stacks at most five errors.
    EXPECT_EQ(error_of(text).offset, text.find('\''));
  }
}

TEST(Parse, AcceptsLongLists) {
  EXPECT_EQ(parse_query("VALUES (0)" + repeat(",(1+1)", 20000))->as<ast::Values>()->rows.size(),
            20001);
  for (const char* term : {" OR a = 1", " AND a = 1"}) {
    EXPECT_EQ(parse_expression("a" + repeat(term, 20000))->as<ast::Logical>()->arguments.size(),
              20001);
  }
}

TEST(Parse, ReadsWaitForAmongOtherStatements) {
  const auto statements =
      parse("SELECT 'wait for'; wait for LSN '0/A' WITH (Timeout '1''s', no_throw); COMMIT");
  ASSERT_EQ(statements.size(), 3);
  const auto* wait = statements[1].as<ast::WaitForLsn>();
  ASSERT_NE(wait, nullptr);
  EXPECT_EQ(wait->position, "0/A");
  ASSERT_EQ(wait->options.size(), 2);
  EXPECT_EQ(wait->options[0].name, "timeout");
  EXPECT_EQ(wait->options[0].value, "1's");
  EXPECT_EQ(wait->options[1].value, std::nullopt);
  EXPECT_NE(statements[2].as<ast::Transaction>(), nullptr);

  EXPECT_EQ(error_of("WAIT FOR LSN 5").offset, 13);
  EXPECT_EQ(error_of("WAIT FOR LSN '0/A' WITH (").state, sqlstate::kSyntaxError);
  EXPECT_EQ(error_of("WAIT FOR LSN '0/A'; SELEC").offset, 20);
}

TEST(Print, WritesTextThatReadsBackTheSame) {
  for (const char* text : {
           "((a + (- b)) * -1)",
           "((a)::numeric(5,2) > '1''s'::bpchar)",
           "(NOT (\"select\" IS NOT DISTINCT FROM t.\"A b\"))",
           "CASE a WHEN 1 THEN a[1:][2] ELSE (a[1:2])[1] END",
           "(a NOT BETWEEN SYMMETRIC 1.50 AND (b).c)",
           "count(DISTINCT a ORDER BY a DESC NULLS LAST) FILTER (WHERE true)",
           "sum(a) OVER (w ORDER BY b ROWS BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE TIES)",
           "make_interval(1, days => 2)",
           "(a = ANY (SELECT x FROM (t LEFT JOIN u USING (x)) GROUP BY ROLLUP((x, y), z)))",
       }) {
    EXPECT_EQ(to_sql(*parse_expression(text)), text);
  }
}

TEST(Print, RenamesColumnsButNotOtherWords) {
  const auto rename = [](const std::string& name) { return name == "a" ? "New" : name; };
  EXPECT_EQ(to_sql(*parse_expression("t.a > a(b, 'a')"), rename), "(\"New\" > a(b, 'a'))");
}

}  // namespace
}  // namespace baton::sql
