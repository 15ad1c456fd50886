// Memory never changes an answer: each query runs with plenty, and again with almost none,
// both on one core and in pieces.
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <string>

#include "sql/runner/case_session.h"
#include "support/test_server.h"

namespace baton::test {
namespace {

constexpr std::size_t kLittleMemory = 68 << 10;

class Database {
 public:
  explicit Database(std::size_t memory_bytes, std::uint64_t file_bytes = 1 << 30)
      : server_(options(memory_bytes, file_bytes)), session_(server_.conninfo()) {
    const Outcome loaded = session_.run(R"(
        CREATE TABLE a (id int PRIMARY KEY, k int, note text, amount numeric);
        CREATE TABLE b (k int, note text);
        INSERT INTO a SELECT g, nullif(g * 7919 % 5003, 17), 'note ' || g % 3001, g / 4.0
          FROM generate_series(1, 9000) g;
        INSERT INTO b SELECT nullif(2000 + g * 31 % 6007, 2500), 'note ' || g % 4001
          FROM generate_series(1, 8000) g)");
    EXPECT_EQ(loaded.error, "");
  }

  Outcome run(const std::string& sql) {
    session_.send(sql);
    return *session_.receive([] { return false; });
  }

 private:
  pgwire::ServerOptions options(std::size_t memory_bytes, std::uint64_t file_bytes) const {
    pgwire::ServerOptions chosen = TestServer::default_options();
    chosen.workspace = {memory_bytes, file_bytes, spill_dir_.path()};
    return chosen;
  }

  TempDir spill_dir_;
  TestServer server_;
  CaseSession session_;
};

constexpr const char* kQueries = R"(
  SELECT * FROM a ORDER BY note DESC, amount;
  SELECT id FROM a ORDER BY k NULLS FIRST, id LIMIT 3000 OFFSET 2000;
  SELECT k, count(*), sum(amount), max(note) FROM a GROUP BY k;
  SELECT k, count(DISTINCT note), string_agg(note, ',' ORDER BY id) FROM a GROUP BY k;
  SELECT id % 200, md5(string_agg(repeat(note, 9), ',')), md5(array_agg(note)::text) FROM a GROUP BY 1;
  SELECT k % 200, md5(string_agg(repeat(note, 9), ',' ORDER BY amount DESC)) FROM a GROUP BY 1;
  SELECT percentile_disc(ARRAY[0.9, 0, NULL, 1]) WITHIN GROUP (ORDER BY repeat(note, 9)),
    percentile_cont(0.37) WITHIN GROUP (ORDER BY k) FROM a;
  SELECT id % 2, percentile_disc(0.5) WITHIN GROUP (ORDER BY repeat(note, 9)) FROM a GROUP BY 1;
  SELECT count(DISTINCT note), sum(DISTINCT k) FROM a;
  SELECT k, note, count(*) FROM a GROUP BY CUBE (k, note);
  SELECT DISTINCT k, note FROM a;
  SELECT a.id, b.note FROM a JOIN b USING (k);
  SELECT a.id, b.note FROM a LEFT JOIN b ON a.k = b.k AND a.note < b.note;
  SELECT a.id, b.k FROM a FULL JOIN b ON a.note = b.note AND a.k > b.k;
  SELECT id FROM a WHERE EXISTS (SELECT FROM b WHERE b.k = a.k);
  SELECT k FROM b WHERE NOT EXISTS (SELECT FROM a WHERE a.k = b.k AND a.note <> b.note);
  SELECT x.id, y.id FROM (SELECT * FROM a LIMIT 1600) x FULL JOIN (SELECT * FROM a LIMIT 1800) y
    ON x.id / 1500 = y.id / 1500 AND x.id = y.k;
  SELECT a.id, b.k FROM a JOIN b ON a.id + 5990 < b.k WHERE a.id BETWEEN 1500 AND 3000;
  SELECT id, k IN (SELECT k FROM b) FROM a WHERE id < 50;
  SELECT k FROM a INTERSECT ALL SELECT k FROM b;
  SELECT note FROM b EXCEPT SELECT note FROM a;
  WITH c AS (SELECT * FROM a) SELECT x.id, y.note FROM c x JOIN c y ON y.id = x.k;
  SELECT id, lag(note, 700) OVER w, sum(amount) OVER (w ROWS 3 PRECEDING), count(*) OVER () FROM a
    WINDOW w AS (ORDER BY id);
  WITH RECURSIVE r AS (SELECT id, note, 0 AS depth FROM a UNION ALL SELECT id, note, depth + 1
    FROM r WHERE depth < 2) SELECT * FROM r;
  WITH c AS MATERIALIZED (SELECT id, repeat(note, 9000) AS big FROM a WHERE id <= 150) SELECT id,
    md5(lag(big, 40) OVER (ORDER BY big, id)) FROM c;
  UPDATE a SET amount = amount + 1 RETURNING *)";

std::vector<std::string> spilling_queries() {
  std::vector<std::string> queries = absl::StrSplit(kQueries, ';');
  std::ranges::for_each(queries,
                        [](std::string& query) { absl::RemoveExtraAsciiWhitespace(&query); });
  return queries;
}

using SpilledQuery = testing::TestWithParam<std::size_t>;
INSTANTIATE_TEST_SUITE_P(, SpilledQuery, testing::Range<std::size_t>(0, spilling_queries().size()));

TEST_P(SpilledQuery, GivesTheSameAnswer) {
  Database roomy(256 << 20, 0);
  Database cramped(kLittleMemory);
  Database diskless(kLittleMemory, 0);
  Database split(kLittleMemory);
  split.run("SET debug_parallel_query = on");
  const std::string query = spilling_queries()[GetParam()];
  SCOPED_TRACE(query);
  const auto answer = [&](Database& database) {
    Outcome outcome = database.run(query);
    EXPECT_EQ(outcome.error, "");
    if (outcome.rows && !query.starts_with("SELECT * FROM a ORDER BY")) {
      std::ranges::sort(*outcome.rows);
    }
    return outcome.rows;
  };
  const auto expected = answer(roomy);
  EXPECT_TRUE(answer(cramped) == expected);
  EXPECT_TRUE(answer(split) == expected);
  EXPECT_TRUE(diskless.run(query).error.starts_with("ERROR 53400")) << "it did not spill";
}

TEST(Spill, RefusesAValueThatOutgrowsMemory) {
  Database cramped(kLittleMemory);
  EXPECT_EQ(cramped.run("SELECT array_agg(repeat(note, 20)) FROM a").error,
            "ERROR 53200: out of memory");
  EXPECT_EQ(cramped.run("SELECT count(*) FROM a").first_value, "9000");
}

TEST(SpilledDelete, ErasesEachIndexEntry) {
  const std::string indexes = R"(CREATE INDEX ON a (k); CREATE UNIQUE INDEX ON a (md5(id::text));
                                 CREATE INDEX ON a (amount); CREATE INDEX ON a ((id % 7000)))";
  const std::string change = "DELETE FROM a WHERE id % 10 <> 0";
  Database database(kLittleMemory);
  EXPECT_EQ(database.run(indexes).error, "");
  EXPECT_EQ(database.run(change).error, "");
  EXPECT_EQ(database
                .run(R"(SELECT 1 / (baton_check('a') = '{}')::int,
                               1 / (count(*) = 900)::int FROM a WHERE amount > 0)")
                .error,
            "");
}

}  // namespace
}  // namespace baton::test
