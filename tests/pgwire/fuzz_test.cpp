// Sends shuffled and damaged messages. Whatever they are, every reply must be well formed, no error
// may be an internal one, and the server must go on serving.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "pgwire/raw_client.h"
#include "support/test_server.h"

namespace baton::test {
namespace {

class Fuzzer {
 public:
  explicit Fuzzer(unsigned seed) : random_(seed) {}

  std::string conversation() {
    std::string bytes;
    for (int count = 0; count < 300; ++count) {
      bytes += below(25) == 0 ? damaged(step()) : step();
    }
    return bytes;
  }

  std::string damaged(std::string bytes) {
    constexpr std::size_t kHeaderBytes = 5;
    // A bad header ends the session, so most damage goes to the body.
    const std::size_t first = below(20) == 0 ? 0 : kHeaderBytes;
    if (bytes.size() > first) {
      bytes[first + below(bytes.size() - first)] = pick<char>({'\0', '\1', '\x7f', '\xff', 'p'});
    }
    return bytes;
  }

 private:
  std::size_t below(std::size_t limit) { return random_() % limit; }

  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return std::data(choices)[below(choices.size())];
  }

  const char* name() { return pick({"", "", "a", "b"}); }

  const char* statement() {
    return pick({"",
                 "BEGIN",
                 "BEGIN ISOLATION LEVEL REPEATABLE READ",
                 "COMMIT",
                 "COMMIT AND CHAIN",
                 "ROLLBACK",
                 "ROLLBACK",
                 "SAVEPOINT s",
                 "ROLLBACK TO s",
                 "RELEASE s",
                 "SELECT * FROM t",
                 "SELECT * FROM t FOR UPDATE",
                 "SELECT $1",
                 "SELECT 10 / (3 - n) FROM generate_series(1, 5) AS n",
                 "SELECT 't'::regclass, pg_export_snapshot()",
                 "SELECT set_config('search_path', 'public, public', true)",
                 "SELECT * FROM pg_cursors, pg_prepared_statements",
                 "INSERT INTO t VALUES (1), (2) RETURNING *",
                 "UPDATE t SET id = id + $1 RETURNING id",
                 "DELETE FROM t",
                 "ALTER TABLE t ADD COLUMN note text",
                 "ALTER TABLE t DROP COLUMN note",
                 "TRUNCATE t",
                 "CREATE INDEX CONCURRENTLY i ON t (id)",
                 "DROP INDEX i",
                 "LOCK t",
                 "DECLARE a CURSOR FOR SELECT * FROM t",
                 "DECLARE b CURSOR WITH HOLD FOR SELECT 'x', 1 / (2 - id) FROM t",
                 "DECLARE a SCROLL CURSOR FOR SELECT generate_series(1, 3)",
                 "FETCH BACKWARD 2 a",
                 "FETCH a",
                 "FETCH ALL b",
                 "MOVE 2 a",
                 "CLOSE a",
                 "CLOSE ALL",
                 "PREPARE a AS SELECT 'x'",
                 "PREPARE a AS SELECT * FROM t",
                 "EXECUTE a",
                 "EXECUTE b (1)",
                 "EXPLAIN ANALYZE EXECUTE a",
                 "DEALLOCATE ALL",
                 "DISCARD ALL",
                 "SHOW ALL",
                 "SET LOCAL TIME ZONE 3",
                 "COPY t TO STDOUT"});
  }

  std::string binding(const char* portal, const char* prepared) {
    std::vector<std::optional<std::string>> parameters;
    if (below(5) == 0) {
      parameters.push_back(pick<std::optional<std::string>>({{}, "", "7", int32(7), "\xff"}));
    }
    return bind(portal, prepared, parameters, {below(2) == 0}, {below(2) == 0});
  }

  std::string step() {
    const char* portal = name();
    const char* prepared = name();
    const char kind = pick({'S', 'P'});
    const int rows = pick({0, 0, 1, 2});
    switch (below(12)) {
      case 0:
        return parse(prepared, statement(),
                     std::vector(below(2), pick({0, 16, 23, 2205, 2249, 9})));
      case 1:
        return binding(portal, prepared);
      case 2:
        return execute(portal, rows);
      case 3:
        return describe(kind, portal);
      case 4:
        return close(kind, portal);
      case 5:
      case 6: {
        const std::string parsed = parse("", statement());
        return parsed + binding(portal, "") + execute(portal, rows);
      }
      case 7:
        return query("COPY t FROM STDIN") + message('d', "5\n") + message(pick({'c', 'f'}));
      case 8:
      case 9:
        return sync();
      default:
        return query(statement());
    }
  }

  std::mt19937 random_;
};

TEST(Fuzz, SessionsSurviveAnyMessages) {
  const TestServer node;
  RawClient bystander(node.conninfo());
  bystander.exchange(query("CREATE TABLE t (id int PRIMARY KEY)"));
  std::size_t completed = 0;
  for (unsigned seed = 0; seed < 100; ++seed) {
    RawClient client(node.conninfo());
    client.send(Fuzzer(seed).conversation());
    client.finish_sending();
    const std::string replies = client.receive('\0');
    EXPECT_THAT(replies, testing::Not(testing::HasSubstr("E(XX"))) << "seed " << seed;
    completed += std::ranges::count(replies, 'Z');
  }
  EXPECT_GT(completed, 3000) << "the sessions ended too early to test much";
  EXPECT_EQ(bystander.exchange(query("TRUNCATE t")), "C(TRUNCATE TABLE) Z(I)");
}

TEST(Fuzz, NoDamagedLoginGetsIn) {
  const TestServer node;
  const std::string first = "n,,n=,r=nonce";
  const std::string login =
      startup(3 << 16, {"user", "baton", "options", "-c search_path=a"}) +
      message('p', terminated("SCRAM-SHA-256") + int32(first.size()) + first) +
      message('p', "c=biws,r=nonce,p=" + std::string(43, 'A') + "=") + query("SELECT 1");
  for (unsigned seed = 0; seed < 500; ++seed) {
    RawClient client(node.server.port());
    client.send(Fuzzer(seed).damaged(login));
    client.finish_sending();
    EXPECT_THAT(client.receive(), testing::Not(testing::HasSubstr("R(0)"))) << "seed " << seed;
  }
  EXPECT_EQ(node.server.connection_count(), 0);
}

}  // namespace
}  // namespace baton::test
