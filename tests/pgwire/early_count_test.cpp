// A row count may leave before the commit that it rests on is saved, but only if it would be the
// same without that commit (models/early_count.pml).
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <deque>

#include "pgwire/acknowledger.h"
#include "pgwire/raw_client.h"
#include "support/test_server.h"

namespace baton::test {
namespace {

class EarlyCount : public testing::TestWithParam<const char*> {
 protected:
  // Leaves a commit unsaved that raises account 1 from 0 to 77, and opens account 3.
  void SetUp() override {
    server.attach(store);
    const std::string conninfo = TestServer::conninfo_of(server);
    ASSERT_TRUE(payer.emplace(conninfo)
                    .exchange(query(R"(
        CREATE TABLE a (id int PRIMARY KEY, number text UNIQUE, balance int CHECK (balance >= 0),
                        rank int UNIQUE, note text, debt int NOT NULL DEFAULT 0, owner int);
        CREATE INDEX ON a ((1 / (debt + 1)));
        CREATE TABLE owners (id int PRIMARY KEY);
        ALTER TABLE a ADD FOREIGN KEY (owner) REFERENCES owners;
        CREATE TABLE e (account int REFERENCES a, number text REFERENCES a (number),
                        amount int CHECK (amount <> 0));
        CREATE TABLE h (id int PRIMARY KEY, n int CHECK (n >= 0), account int REFERENCES a,
                        inverse int GENERATED ALWAYS AS (1 / (n - 1)) STORED);
        CREATE TABLE t (id int PRIMARY KEY, n int);
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no''; END';
        CREATE TRIGGER f AFTER UPDATE ON t FOR EACH ROW WHEN (NEW.n = 1) EXECUTE FUNCTION f();
        INSERT INTO owners VALUES (77);
        INSERT INTO a VALUES (1, 'one', 0, 1, NULL), (2, 'two', 5, 2, NULL), (4, 'four', 0, 4, NULL);
        INSERT INTO e VALUES (4, NULL, 1);
        INSERT INTO h VALUES (1, 0);
        INSERT INTO t VALUES (1, 0))"))
                    .ends_with("C(INSERT 0 1) Z(I)"));
    ASSERT_TRUE(payer
                    ->exchange(query(R"(BEGIN;
        UPDATE a SET balance = 77, note = 'paid' WHERE id = 1;
        UPDATE a SET rank = 5 WHERE id = 2;
        UPDATE a SET rank = 2 WHERE id = 1;
        INSERT INTO a VALUES (3, 'three', 0);
        UPDATE e SET account = NULL;
        UPDATE h SET n = 77;
        UPDATE t SET n = 77)"))
                    .ends_with("Z(T)"));
    next.emplace(conninfo).exchange(query(begin));
    RawClient observer(conninfo);
    replica.pause();
    payer->send(query("COMMIT"));
    await_activity(observer, *payer, "wait_event = 'SyncRep'");
  }
  void TearDown() override { replica.resume(); }

  std::string begin = "BEGIN";
  TempDir dir;
  txn::Store store{{.storage = {.dir = dir.path(), .memory_bytes = 64 << 20}}};
  Acknowledger replica{store};
  pgwire::Server server{TestServer::default_options()};
  std::optional<RawClient> payer;
  std::optional<RawClient> next;
};

class CountThatIsTheSame : public EarlyCount {};

INSTANTIATE_TEST_SUITE_P(
    Statements, CountThatIsTheSame,
    testing::Values("UPDATE a SET balance = balance + 1 WHERE id = 1",
                    "UPDATE a SET balance = balance + 1 WHERE number = 'one'",
                    "UPDATE a SET balance = balance + 1 WHERE id = 1 AND balance < 100",
                    "UPDATE a SET balance = balance + 1 WHERE id IN (1, 2)",
                    "UPDATE a SET debt = balance WHERE id = 1",
                    "UPDATE a SET balance = 1 WHERE id = 9",
                    "UPDATE a SET balance = random() * 9, owner = 77 WHERE id = 4",
                    "UPDATE h SET n = n + 2 WHERE id = 1",
                    "UPDATE a SET debt = balance + 1 WHERE id = 1; "
                    "UPDATE a SET balance = debt - 1 WHERE id = 1",
                    "DELETE FROM h WHERE id = 1 AND n >= 0",
                    "INSERT INTO e VALUES (1, 'one', 5), (2, 'two', -5)",
                    "UPDATE a SET balance = 1 WHERE id = 1; INSERT INTO e VALUES (1, NULL, 1)"));

TEST_P(CountThatIsTheSame, LeavesAtOnce) {
  const std::string replies = next->exchange(query(GetParam()));
  EXPECT_TRUE(replies.starts_with("C(") && replies.ends_with(") Z(T)")) << replies;
}

// Each of these would fail or count differently, had the commit not been made, or might.
class CountThatDiffers : public EarlyCount {
 protected:
  CountThatDiffers() { begin = "BEGIN; SET lock_timeout = 50"; }
};

INSTANTIATE_TEST_SUITE_P(
    Statements, CountThatDiffers,
    testing::Values("UPDATE a SET balance = balance - 1 WHERE id = 1",
                    "UPDATE a SET balance = 1 WHERE id = 1 AND balance = 77",
                    "UPDATE a SET balance = 1 WHERE id = 1 AND balance = 0",
                    "UPDATE a SET balance = 1 WHERE number = 'one' AND balance = 77",
                    "UPDATE a SET balance = 77 / balance WHERE id = 1",
                    "UPDATE a SET debt = length(note) WHERE id = 1",
                    "UPDATE a SET debt = balance - 1 WHERE id = 1",
                    "UPDATE a SET rank = 2 WHERE id = 1",
                    "UPDATE a SET owner = balance WHERE id = 1",
                    "UPDATE a SET balance = balance + random() WHERE id = 1",
                    "UPDATE a SET balance = 1 WHERE id = 3",
                    "UPDATE a SET balance = 1 WHERE number = 'three'",
                    "UPDATE a SET id = 5 WHERE id = 4", "DELETE FROM a WHERE id = 4",
                    "UPDATE h SET n = n + 1 WHERE id = 1", "DELETE FROM h WHERE id = 1 AND n = 77",
                    "UPDATE t SET n = n + 1 WHERE id = 1", "INSERT INTO e VALUES (3, NULL, 1)",
                    "INSERT INTO e VALUES (NULL, 'three', 1)",
                    "UPDATE a SET debt = 76 - balance / 77 * 76 WHERE id = 1; "
                    "UPDATE a SET balance = 1 - debt WHERE id = 1",
                    "UPDATE a SET debt = balance WHERE id = 1; "
                    "UPDATE a SET balance = debt - 1 WHERE id = 1"));

// A count that has left stays before the error.
TEST_P(CountThatDiffers, WaitsUntilTheCommitIsSaved) {
  const std::string replies = next->exchange(query(GetParam()));
  EXPECT_EQ(replies, std::string(std::string_view(GetParam()).find(';') == std::string_view::npos
                                     ? ""
                                     : "C(UPDATE 1) ") +
                         "E(55P03) Z(E)");
}

// The first change is tried on a balance of 77. A withdrawal of that is then saved, and a deposit
// behind it is not.
TEST_F(CountThatDiffers, WaitsIfTheSavedRowHasMovedSinceAnEarlierChange) {
  const std::string conninfo = TestServer::conninfo_of(server);
  RawClient observer(conninfo);
  std::deque<RawClient> payers;
  std::vector<Lsn> ends{store.log().flush()};
  for (const char* change : {"- 77", "+ 500"}) {
    RawClient& client = payers.emplace_back(conninfo);
    client.send(query(fmt::format("UPDATE a SET balance = balance {} WHERE id = 1", change)));
    await_activity(observer, client, "wait_event = 'SyncRep'");
    ends.push_back(store.log().flush());
  }
  store.log().acknowledge(ends[0]);
  ASSERT_EQ(payer->exchange(""), "C(COMMIT) Z(I)");
  ASSERT_EQ(next->exchange(query("UPDATE a SET balance = balance + 10 WHERE id = 1")),
            "C(UPDATE 1) Z(T)");
  store.log().acknowledge(ends[1]);
  ASSERT_EQ(payers[0].exchange(""), "C(UPDATE 1) Z(I)");
  EXPECT_EQ(next->exchange(query("UPDATE a SET balance = balance - 50 WHERE id = 1")),
            "E(55P03) Z(E)");
}

}  // namespace
}  // namespace baton::test
