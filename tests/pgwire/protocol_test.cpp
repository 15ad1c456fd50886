// The messages of a session, in the order that PostgreSQL sends them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "pgwire/raw_client.h"
#include "support/test_database.h"

namespace baton::test {
namespace {

using testing::EndsWith;

class Protocol : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(client.exchange(query("CREATE TABLE t (id int PRIMARY KEY)")),
              "C(CREATE TABLE) Z(I)");
  }

  std::string ids() { return client.exchange(query("SELECT id FROM t ORDER BY id")); }

  TestDatabase database;
  RawClient client{database.conninfo()};
};

TEST_F(Protocol, ASimpleQueryAnswersEachStatement) {
  EXPECT_EQ(client.exchange(query("INSERT INTO t VALUES (1); SELECT id, NULL AS n FROM t")),
            "C(INSERT 0 1) T(id,n) D(1,NULL) C(SELECT 1) Z(I)");
  EXPECT_EQ(client.exchange(query(" ; -- nothing")), "I Z(I)");
  EXPECT_EQ(client.exchange(query("SELECT FROM t")), "T D C(SELECT 1) Z(I)");
  EXPECT_EQ(client.exchange(query("BEGIN")), "C(BEGIN) Z(T)");
  EXPECT_EQ(client.exchange(query("SELEKT")), "E(42601) Z(E)");
  EXPECT_EQ(client.exchange(query("COMMIT")), "C(ROLLBACK) Z(I)");
}

TEST_F(Protocol, ErrorsCarryTheirFields) {
  EXPECT_EQ(client.exchange(query("SELECT 'é', nope FROM t")), "E(42703) Z(I)");
  EXPECT_EQ(client.error_field('P'), "13");
  EXPECT_EQ(client.exchange(query("INSERT INTO t VALUES (1), (1)")), "E(23505) Z(I)");
  EXPECT_EQ(client.error_field('V'), "ERROR");
  EXPECT_EQ(client.error_field('t'), "t");
  EXPECT_EQ(client.error_field('n'), "t_pkey");
  EXPECT_EQ(client.exchange(query("SELECT '\xff'")), "E(22021) Z(I)");
}

TEST_F(Protocol, ParametersAreInferredAndComeInEitherFormat) {
  EXPECT_EQ(client.exchange(parse("s", "SELECT $1 + 1 AS a, $2 AS b", {0, 20}) +
                            describe('S', "s") + sync()),
            "1 t(23,20) T(a,b) Z(I)");
  EXPECT_EQ(client.exchange(bind("", "s", {int32(41), "7"}, {1, 0}, {0, 1}) + describe('P', "") +
                            execute() + sync()),
            R"(2 T(a,b:binary) D(42,\x00\x00\x00\x00\x00\x00\x00\x07) C(SELECT 1) Z(I))");
  EXPECT_EQ(client.exchange(bind("", "s", {std::nullopt, "7"}) + execute() + sync()),
            "2 D(NULL,7) C(SELECT 1) Z(I)");
  EXPECT_EQ(client.exchange(bind("", "s", {"x", "7"}) + execute() + sync()), "E(22P02) Z(I)");
  EXPECT_EQ(client.exchange(bind("", "s", {"1"}) + sync()), "E(08P01) Z(I)");
  EXPECT_EQ(client.exchange(bind("", "s", {"1", "2"}, {}, {0, 0, 0}) + sync()), "E(08P01) Z(I)");
  EXPECT_EQ(client.exchange(parse("s", "SELECT 1") + sync()), "E(42P05) Z(I)");
  EXPECT_EQ(client.exchange(close('S', "s") + close('S', "s") + bind("", "s") + sync()),
            "3 3 E(26000) Z(I)");
  EXPECT_EQ(client.exchange(parse("", "SELECT 1; SELECT 2") + sync()), "E(42601) Z(I)");
  EXPECT_EQ(client.exchange(parse("", "") + bind("", "") + describe('P', "") + execute() + sync()),
            "1 2 n I Z(I)");
}

TEST_F(Protocol, AnErrorSkipsToSyncAndUndoesThePipeline) {
  EXPECT_EQ(client.exchange(pipelined("INSERT INTO t VALUES (1)") +
                            pipelined("INSERT INTO t VALUES (1)") + pipelined("COMMIT") + sync() +
                            pipelined("INSERT INTO t VALUES (2)") + sync()),
            "1 2 C(INSERT 0 1) 1 2 E(23505) Z(I)");
  EXPECT_EQ(client.receive(), "1 2 C(INSERT 0 1) Z(I)");
  EXPECT_EQ(ids(), "T(id) D(2) C(SELECT 1) Z(I)");
}

TEST_F(Protocol, FlushSendsRepliesAndErrorsWithoutCommitting) {
  EXPECT_EQ(client.exchange(pipelined("INSERT INTO t VALUES (1)") + message('H'), 'C'),
            "1 2 C(INSERT 0 1)");
  EXPECT_EQ(client.exchange(parse("", "SELEKT") + message('H'), 'E'), "E(42601)");
  EXPECT_EQ(client.exchange(sync()), "Z(I)");
  EXPECT_EQ(ids(), "T(id) C(SELECT 0) Z(I)");
}

TEST_F(Protocol, APortalResumesWithTheSnapshotThatItWasBoundIn) {
  client.exchange(query("INSERT INTO t VALUES (1), (2), (3), (4); BEGIN"));
  EXPECT_EQ(client.exchange(parse("s", "SELECT id FROM t ORDER BY id") + bind("p", "s") +
                            pipelined("DELETE FROM t") + execute("p", 2) + sync()),
            "1 2 1 2 C(DELETE 4) D(1) D(2) s Z(T)");
  EXPECT_EQ(client.exchange(execute("p", 2) + execute("p", 2) + execute("p") + sync()),
            "D(3) D(4) s C(SELECT 0) C(SELECT 0) Z(T)");
  EXPECT_EQ(client.exchange(pipelined("COMMIT") + execute("p") + sync()),
            "1 2 C(COMMIT) E(34000) Z(I)");
}

TEST_F(Protocol, ARevocationBindsTheRowsThatAPortalsFunctionHasRead) {
  client.exchange(
      query("CREATE ROLE app; GRANT SELECT ON t TO app; INSERT INTO t VALUES (1), (2);"
            "CREATE FUNCTION f() RETURNS SETOF t STABLE LANGUAGE sql AS 'TABLE t'; SET ROLE app"));
  // After one run, its query starts only at Execute.
  client.exchange(parse("s", "SELECT * FROM f()") + bind("", "s") + execute() + sync());
  EXPECT_EQ(client.exchange(bind("", "s") + execute("", 1) + message('H'), 's'), "2 D(1) s");
  RawClient(database.conninfo()).exchange(query("REVOKE SELECT ON t FROM app"));
  EXPECT_EQ(client.exchange(execute("", 1) + sync()), "E(42501) Z(I)");
}

TEST_F(Protocol, AWriteIsWholeThoughOnlyOneOfItsRowsIsFetched) {
  EXPECT_EQ(
      client.exchange(parse("", "INSERT INTO t SELECT generate_series(1, 2000) RETURNING id") +
                      bind("", "") + execute("", 1) + sync()),
      "1 2 D(1) s Z(I)");
  EXPECT_EQ(client.exchange(query("SELECT count(*) FROM t")), "T(count) D(2000) C(SELECT 1) Z(I)");
}

TEST_F(Protocol, EachExecuteOfAWriteCountsTheRowsThatItReturned) {
  EXPECT_EQ(client.exchange(parse("", "INSERT INTO t VALUES (1), (2), (3) RETURNING id") +
                            bind("", "") + execute("", 2) + execute() + execute() + sync()),
            "1 2 D(1) D(2) s D(3) C(INSERT 0 1) C(INSERT 0 0) Z(I)");
}

TEST_F(Protocol, ALockingQueryLocksOnlyTheRowsThatAreFetched) {
  const std::string take = "SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED";
  client.exchange(query("INSERT INTO t VALUES (1), (2), (3)"));
  client.exchange(query("BEGIN"));
  EXPECT_EQ(client.exchange(parse("", take) + bind("", "") + execute("", 1) + sync()),
            "1 2 D(1) s Z(T)");
  EXPECT_EQ(RawClient(database.conninfo()).exchange(query(take)),
            "T(id) D(2) D(3) C(SELECT 2) Z(I)");
}

TEST_F(Protocol, AWriteCannotBeRunTwiceFromOnePortal) {
  EXPECT_EQ(client.exchange(pipelined("INSERT INTO t VALUES (1)") + execute() + sync()),
            "1 2 C(INSERT 0 1) E(55000) Z(I)");
}

TEST_F(Protocol, OnlyANamedStatementMindsANewShape) {
  const std::string unnamed = parse("", "SELECT * FROM t") + describe('S', "");
  EXPECT_EQ(client.exchange(parse("s", "SELECT * FROM t") + unnamed + sync()), "1 1 t T(id) Z(I)");
  RawClient(database.conninfo()).exchange(query("ALTER TABLE t ADD COLUMN note text"));
  EXPECT_EQ(client.exchange(unnamed + sync()), "1 t T(id,note) Z(I)");
  EXPECT_THAT(client.exchange(bind("", "s") + execute() + sync()), EndsWith("E(0A000) Z(I)"));
  EXPECT_EQ(client.error_field('R'), "RevalidateCachedQuery");
}

TEST_F(Protocol, ACursorTakesParametersAndCanBeDescribed) {
  client.exchange(query("BEGIN"));
  EXPECT_EQ(client.exchange(parse("", "DECLARE c CURSOR FOR SELECT $1::text AS word") +
                            bind("", "", {"hello"}) + execute() + describe('P', "c") +
                            pipelined("FETCH c") + sync()),
            "1 2 C(DECLARE CURSOR) T(word) 1 2 D(hello) C(FETCH 1) Z(T)");
}

TEST_F(Protocol, ChangedSettingsAreReported) {
  EXPECT_EQ(client.exchange(query("BEGIN; SET application_name = 'audit'")),
            "C(BEGIN) C(SET) S(application_name=audit) Z(T)");
  EXPECT_EQ(client.exchange(query("ROLLBACK")), "C(ROLLBACK) S(application_name=) Z(I)");
}

TEST_F(Protocol, CopyDataMaySplitRowsAnywhere) {
  EXPECT_EQ(client.exchange(pipelined("COPY t FROM STDIN") + sync(), 'G'), "1 2 G");
  EXPECT_EQ(client.exchange(message('d', "1") + message('d') + message('d', "0\n2") +
                            message('d', "0\n") + message('c') + sync()),
            "C(COPY 2) Z(I)");
  EXPECT_EQ(client.exchange(query("COPY t TO STDOUT")), R"(H d(10\n) d(20\n) c C(COPY 2) Z(I))");
}

TEST_F(Protocol, AFailedCopyLoadsNothingAndItsRestIsIgnored) {
  const std::string begin = query("COPY t FROM STDIN") + message('d', "1\n");
  EXPECT_EQ(client.exchange(begin + message('f', terminated("gave up"))), "G E(57014) Z(I)");
  EXPECT_EQ(client.exchange(begin + message('d', "x\n") + message('d', "3\n") + message('c')),
            "G E(22P02) Z(I)");
  EXPECT_EQ(client.exchange(begin + message('d', "\\.\n") + message('f', terminated("too late"))),
            "G E(57014) Z(I)");
  EXPECT_EQ(ids(), "T(id) C(SELECT 0) Z(I)");
}

TEST_F(Protocol, LargeMessagesGoBothWays) {
  const std::string text(3 << 20, 'x');
  EXPECT_TRUE(client.exchange(parse("", "SELECT $1::text") + bind("", "", {text}) + execute() +
                              sync()) == "1 2 D(" + text + ") C(SELECT 1) Z(I)");
}

TEST_F(Protocol, AMalformedBodyIsAnErrorAndAnUnknownTypeEndsTheSession) {
  EXPECT_EQ(client.exchange(message('Q', "unterminated")), "E(08P01) Z(I)");
  EXPECT_EQ(client.exchange(message('B', terminated("")) + sync()), "E(08P01) Z(I)");
  EXPECT_EQ(client.exchange(describe('X', "") + sync()), "E(08P01) Z(I)");
  EXPECT_EQ(client.exchange(message('?')), "E(08P01) (closed)");
}

}  // namespace
}  // namespace baton::test
