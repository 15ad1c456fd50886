// What a slot gives when writers, schema changes and the slot's own creation overlap.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <map>

#include "pgwire/message.h"
#include "sql/runner/stop.h"
#include "support/test_server.h"
#include "txn/slots.h"

namespace baton::test {
namespace {

constexpr const char* kCreateSlot =
    "SELECT 1 FROM pg_create_logical_replication_slot('s', 'pgoutput')";

// Prints pgoutput's messages as lines such as "U t id=1 -> id=2 n=5".
class Printer {
 public:
  Lines print(const Lines& hex_messages) {
    Lines lines;
    for (const std::string& hex : hex_messages) {
      const std::string bytes = absl::HexStringToBytes(hex);
      pgwire::MessageReader in(bytes);
      const char kind = in.byte();
      if (kind == 'R') {
        add_relation(in);
      } else if (kind == 'C') {
        lines.emplace_back("commit");
      } else if (kind == 'T') {
        lines.push_back(fmt::format("T {} tables", in.int32()));
      } else if (kind != 'B' && kind != 'Y') {
        lines.push_back(print_change(kind, in));
      }
    }
    return lines;
  }

 private:
  struct Relation {
    std::string name;
    Lines columns;
  };

  void add_relation(pgwire::MessageReader& in) {
    Relation& relation = relations_[in.int32()];
    in.string();
    relation = {std::string(in.string())};
    in.byte();
    for (int left = in.int16(); left > 0; --left) {
      in.byte();
      relation.columns.emplace_back(in.string());
      in.bytes(8);
    }
  }

  std::string print_change(char kind, pgwire::MessageReader& in) {
    const Relation& relation = relations_.at(in.int32());
    std::string line = fmt::format("{} {}", kind, relation.name);
    const bool has_old_row = in.byte() != 'N';
    line += print_row(relation, in);
    if (has_old_row && kind == 'U') {
      in.byte();
      line += " ->" + print_row(relation, in);
    }
    return line;
  }

  static std::string print_row(const Relation& relation, pgwire::MessageReader& in) {
    EXPECT_EQ(in.int16(), relation.columns.size());
    std::string text;
    for (const std::string& column : relation.columns) {
      if (const char tag = in.byte(); tag != 'n') {
        const std::string_view value = tag == 'u' ? "unchanged" : in.bytes(in.int32());
        text += value.size() < 100 ? fmt::format(" {}={}", column, value)
                                   : fmt::format(" {}=({} bytes)", column, value.size());
      }
    }
    return text;
  }

  std::map<std::int32_t, Relation> relations_;
};

class Publications : public testing::Test {
 protected:
  void SetUp() override {
    run("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE late (id int PRIMARY KEY);"
        "CREATE PUBLICATION p FOR TABLE t");
  }

  Lines run(const std::string& sql) { return other_.run(sql).rows.value_or(Lines()); }
  Lines changes() {
    return Printer().print(
        run("SELECT encode(data, 'hex') FROM pg_logical_slot_get_binary_changes('s', NULL, NULL, "
            "'proto_version', '1', 'publication_names', 'p')"));
  }

  TestServer server_;
  CaseSession writer_{server_.conninfo()};
  CaseSession admin_{server_.conninfo()};
  CaseSession other_{server_.conninfo()};
};

TEST_F(Publications, EachChangeHasTheShapeThatItWasWrittenUnder) {
  run(kCreateSlot);
  run("INSERT INTO t VALUES (1, 1); ALTER TABLE t ADD COLUMN note text DEFAULT 'old';"
      "UPDATE t SET n = 2; ALTER TABLE t RENAME COLUMN n TO m; UPDATE t SET id = 2");
  run("ALTER TABLE t ALTER COLUMN m TYPE numeric(5,2), DROP COLUMN note; ALTER TABLE t RENAME TO u;"
      "ALTER TABLE u ADD COLUMN flag bool DEFAULT true, REPLICA IDENTITY FULL; DELETE FROM u;"
      "TRUNCATE u, late; DROP TABLE u");
  server_.store->clean_up();
  EXPECT_EQ(changes(),
            (Lines{"I t id=1 n=1", "U t id=1 n=2 note=old", "U t id=1 -> id=2 m=2 note=old",
                   "commit", "D u id=2 m=2.00 flag=t", "T 1 tables", "commit"}));
  EXPECT_EQ(changes(), Lines{});
}

TEST_F(Publications, OnlyWhatSurvivesIsGivenAndInCommitOrder) {
  run(kCreateSlot);
  writer_.run(
      "BEGIN; INSERT INTO t VALUES (1); SAVEPOINT a; ALTER TABLE late ADD COLUMN x int;"
      "INSERT INTO t SELECT generate_series(10, 9000); ROLLBACK TO a");
  run("BEGIN; INSERT INTO t VALUES (2); ROLLBACK; INSERT INTO t VALUES (3), (3) ON CONFLICT DO "
      "NOTHING");
  EXPECT_EQ(changes(), (Lines{"I t id=3", "commit"}));
  writer_.run("INSERT INTO t VALUES (3) ON CONFLICT (id) DO UPDATE SET n = 9; COMMIT");
  EXPECT_EQ(changes(), (Lines{"I t id=1", "U t id=3 n=9", "commit"}));
}

TEST_F(Publications, ALargeValueIsSentWhenItIsWrittenOrNamesTheRow) {
  run("ALTER TABLE t ADD COLUMN story text");
  run(kCreateSlot);
  run("INSERT INTO t VALUES (1, 1, repeat('a', 3000000)); UPDATE t SET n = 2;"
      "ALTER TABLE t REPLICA IDENTITY FULL; UPDATE t SET story = repeat('b', 5000)");
  EXPECT_EQ(changes(),
            (Lines{"I t id=1 n=1 story=(3000000 bytes)", "U t id=1 n=2 story=unchanged",
                   "U t id=1 n=2 story=(3000000 bytes) -> id=1 n=2 story=(5000 bytes)", "commit"}));
}

TEST_F(Publications, AnOlderWriterSendsAnEnumsNewestLabels) {
  run("CREATE TYPE state AS ENUM ('new'); ALTER TABLE t ADD s state, ADD past state[];"
      "ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 1, 'new', '{new,NULL,new}')");
  run(kCreateSlot);
  writer_.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  run("ALTER TYPE state RENAME VALUE 'new' TO 'open'");
  writer_.run("DELETE FROM t; COMMIT");
  EXPECT_EQ(changes(), (Lines{"D t id=1 n=1 s=open past={open,NULL,open}", "commit"}));
}

TEST_F(Publications, RenamingALabelWaitsForWritersThatHaveLoggedIt) {
  run("CREATE TYPE state AS ENUM ('new'); ALTER TABLE t ADD s state");
  writer_.run("BEGIN; INSERT INTO t VALUES (1, 1, 'new')");
  run("ALTER TYPE state ADD VALUE 'paid'");
  admin_.send("SET lock_timeout = 10; ALTER TYPE state RENAME VALUE 'new' TO 'open'");
  EXPECT_EQ(state_in(await(admin_)), "55P03");
}

TEST_F(Publications, ALabelThatIsNewerThanItsWriterOutlastsItsType) {
  run("CREATE TYPE state AS ENUM ('new'); ALTER TABLE t ADD s state;"
      "INSERT INTO t VALUES (1, 1, 'new')");
  run(kCreateSlot);
  admin_.run("BEGIN; SELECT FROM t FOR UPDATE");
  writer_.send("UPDATE t SET n = 2");
  while (run(fmt::format("SELECT pg_blocking_pids({})", writer_.pid())) == Lines{"{}"}) {
  }
  run("ALTER TYPE state ADD VALUE 'held'");
  admin_.run("UPDATE t SET s = 'held'; COMMIT");
  EXPECT_EQ(await(writer_).error, "");
  run("DROP TYPE state CASCADE");
  EXPECT_EQ(changes(), (Lines{"U t id=1 n=1 s=held", "commit", "U t id=1 n=2 s=held", "commit"}));
}

TEST_F(Publications, AnObjectHasTheNameThatItHadWhenTheRowWasWritten) {
  run("CREATE SCHEMA away; CREATE TABLE away.job (); ALTER TABLE t ADD one regclass, ADD "
      "many regclass[], ADD place regnamespace");
  run(kCreateSlot);
  run("INSERT INTO t VALUES (1, 1, 'late', '{away.job,NULL,7}', 'away')");
  run("ALTER TABLE late RENAME TO later; DROP SCHEMA away CASCADE");
  EXPECT_EQ(changes(),
            (Lines{"I t id=1 n=1 one=late many={away.job,NULL,7} place=away", "commit"}));
}

TEST_F(Publications, EnumsOfTheLargestSizeCanBePublished) {
  std::string labels = "'first'";
  for (int number = 1; number < 5000; ++number) {
    labels += fmt::format(",'{:060}'", number);
  }
  run("CREATE TYPE huge AS ENUM (" + labels + "); ALTER TABLE t ADD a huge, ADD b huge");
  run(kCreateSlot);
  run("INSERT INTO t VALUES (1, 1, 'first')");
  EXPECT_EQ(changes(), (Lines{"I t id=1 n=1 a=first", "commit"}));
}

// PostgreSQL once dropped every change to the table after such a writer.
TEST_F(Publications, ATableAddedWhileAWriterIsOpenOnItLosesNothing) {
  run(kCreateSlot);
  writer_.run("PREPARE add AS INSERT INTO late VALUES ($1); BEGIN; EXECUTE add(1)");
  Stop waiting("table.before_wait");
  admin_.send("ALTER PUBLICATION p ADD TABLE late");
  waiting.await(admin_);
  waiting.resume();
  writer_.run("EXECUTE add(2); COMMIT");
  EXPECT_EQ(await(admin_).error, "");
  EXPECT_EQ(run("SELECT id FROM late"), (Lines{"1", "2"}))
      << "a copy made now has the writer's rows";
  writer_.run("EXECUTE add(3)");
  EXPECT_EQ(changes(), (Lines{"I late id=3", "commit"}));
}

TEST_F(Publications, ATransactionOlderThanTheAdditionIsPublishedOrRefused) {
  run(kCreateSlot);
  writer_.run("PREPARE add AS INSERT INTO late VALUES ($1); EXECUTE add(1)");
  writer_.run("BEGIN; INSERT INTO t VALUES (1)");
  admin_.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM late");
  run("ALTER PUBLICATION p ADD TABLE late");
  writer_.run("EXECUTE add(2); COMMIT");
  admin_.send("INSERT INTO late VALUES (3)");
  EXPECT_EQ(state_in(await(admin_)), "40001");
  EXPECT_EQ(changes(), (Lines{"I t id=1", "I late id=2", "commit"}));
}

TEST_F(Publications, ATableThatIsBeingCreatedJoinsAPublicationOfAllTables) {
  run("DROP PUBLICATION p");
  run(kCreateSlot);
  writer_.run("BEGIN; CREATE TABLE first (id int)");
  Stop waiting("table.before_wait");
  admin_.send("CREATE PUBLICATION p FOR ALL TABLES");
  waiting.await(admin_);
  waiting.resume();
  writer_.run("COMMIT");
  EXPECT_EQ(await(admin_).error, "");
  run("INSERT INTO first VALUES (1); CREATE TABLE second AS SELECT 2 AS id");
  EXPECT_EQ(changes(), (Lines{"I first id=1", "I second id=2", "commit"}));
}

TEST_F(Publications, PublishingSeveralTablesGivesWayToAWriterThatTakesThemInAnotherOrder) {
  writer_.run("BEGIN; INSERT INTO late VALUES (1)");
  Stop waiting("table.before_wait");
  admin_.send("CREATE PUBLICATION q FOR TABLE t, late");
  waiting.await(admin_);
  waiting.resume();
  writer_.run("INSERT INTO t VALUES (1); COMMIT");
  EXPECT_EQ(await(admin_).error, "");
}

TEST_F(Publications, ASlotStartsExactlyWhereItsSnapshotEnds) {
  CaseSession subscriber(server_.conninfo() + " replication=database");
  writer_.run("BEGIN; INSERT INTO t SELECT generate_series(1000, 9000)");
  Stop waiting("slot.waits_for_writers");
  Stop ready("slot.before_snapshot");
  subscriber.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
  subscriber.send("CREATE_REPLICATION_SLOT s LOGICAL pgoutput (SNAPSHOT 'use')");
  waiting.await(subscriber);
  admin_.run(
      "BEGIN; INSERT INTO t VALUES (1); SAVEPOINT a;"
      "INSERT INTO t SELECT generate_series(10000, 19000); ROLLBACK TO a");
  writer_.run("DELETE FROM t WHERE id > 1000; COMMIT");
  waiting.resume();
  ready.await(subscriber);
  run("INSERT INTO t VALUES (2)");
  ready.resume();
  EXPECT_EQ(await(subscriber).error, "");
  admin_.run("COMMIT");
  run("INSERT INTO t VALUES (3)");
  EXPECT_EQ(subscriber.run("SELECT id FROM t ORDER BY id").rows, (Lines{"2", "1000"}));
  EXPECT_EQ(changes(), (Lines{"I t id=1", "commit", "I t id=3", "commit"}));
}

TEST_F(Publications, ANewSlotDoesNotRelyOnAShapeLoggedBeforeIt) {
  run("INSERT INTO t VALUES (1)");
  run(kCreateSlot);
  run("INSERT INTO t VALUES (2)");
  EXPECT_EQ(changes(), (Lines{"I t id=2", "commit"}));
}

TEST_F(Publications, ASlotThatANewPrimaryGaveUpWhileItWasBeingMadeCanBeTriedAgain) {
  Stop ready("slot.before_snapshot");
  admin_.send(kCreateSlot);
  ready.await(admin_);
  txn::SlotTable& slots = server_.store->slots().table();
  slots.erase(slots.find("s").value());
  ready.resume();
  EXPECT_EQ(state_in(await(admin_)), "08006");
  run(kCreateSlot);
}

TEST_F(Publications, ACancelledSlotIsGone) {
  writer_.run("BEGIN; INSERT INTO t VALUES (1)");
  Stop waiting("slot.waits_for_writers");
  admin_.send(kCreateSlot);
  waiting.await(admin_);
  run(fmt::format("SELECT pg_cancel_backend({})", admin_.pid()));
  waiting.resume();
  EXPECT_EQ(state_in(await(admin_)), "57014");
  EXPECT_EQ(run("SELECT slot_name FROM pg_replication_slots"), Lines{});
}

}  // namespace
}  // namespace baton::test
