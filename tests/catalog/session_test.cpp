#include <limits>
#include <random>
#include <set>

#include "catalog/change_notes.h"
#include "catalog/fixture.h"
#include "catalog/shape_rows.h"

namespace baton::catalog {
namespace {

using txn::Isolation;
using types::TypeId;

using Catalogs = CatalogTest;

TEST_F(Catalogs, SessionsShareOneObjectForEachVersion) {
  const auto other = connect();
  const CatalogPtr before = other->catalog();
  EXPECT_EQ(before, client().catalog());

  Table table = new_table("t", {{"a", TypeId::kInt4}});
  client().save(table);
  EXPECT_NE(client().catalog()->find_table(table.oid), nullptr);
  EXPECT_EQ(other->catalog(), before);

  client().commit();
  EXPECT_NE(other->catalog()->find_table(table.oid), nullptr);
  EXPECT_EQ(other->catalog(), client().catalog());
}

TEST_F(Catalogs, VersionsShareUnchangedTablesButNotOnesThatWereRolledBack) {
  Table steady = new_table("steady", {});
  Table changing = new_table("first", {});
  client().save(steady);
  client().save(changing);
  client().commit();
  const CatalogPtr before = client().catalog();
  for (const char* name : {"undone", "also undone"}) {
    Table renamed = changing;
    renamed.name = name;
    client().save(renamed);
    EXPECT_EQ(client().catalog()->table(changing.oid).name, name);
    EXPECT_EQ(client().catalog()->find_table(steady.oid), before->find_table(steady.oid));
    client().rollback();
  }
}

// Writers overlap and roll back in part, and a reader misses more changes than there are notes.
TEST_F(Catalogs, FollowingTheNotesGivesWhatReadingEveryRowDoes) {
  std::mt19937 random(1);
  std::vector<std::unique_ptr<Client>> writers(3);
  std::ranges::generate(writers, [&] { return connect(); });
  std::vector<Table> tables(30);
  std::ranges::generate(tables, [&] { return new_table("", {}); });
  client().commit();
  const auto names_in = [](const CatalogPtr& catalog) {
    std::vector<std::string> names;
    for (const Relation& relation : catalog->relations_in(kPublicSchema)) {
      names.push_back(relation.name());
    }
    return names;
  };
  Manager seldom({});
  for (int step = 0; step < 3000; ++step) {
    const std::size_t number = random() % tables.size();
    Client& writer = *writers[number % writers.size()];
    const txn::Savepoint start = writer.transaction.savepoint();
    tables[number].name = std::to_string(step);
    writer.save(tables[number]);
    if (const unsigned choice = random() % 10; choice == 0) {
      erase_shape(writer.session, tables[number].oid);
    } else if (choice == 1) {
      writer.transaction.rollback_to(start, txn::Rollback::kUser);
      writer.session.rolled_back_to_savepoint();
    } else if (choice < 5) {
      choice == 2 ? writer.rollback() : writer.commit();
    }
    Client& reader = random() % 2 == 0 ? writer : client();
    ASSERT_EQ(names_in(reader.catalog()),
              names_in(Manager({}).load(reader.transaction.newest_view())));
    if (step % 1200 == 0 || step % 1200 == 7) {
      const txn::View view = client().transaction.newest_view();
      ASSERT_EQ(names_in(seldom.committed(view)), names_in(client().catalog()));
    }
  }
  EXPECT_LT(scan_entries(client().transaction.newest_view(), txn::kCatalogTree).size(),
            4 * kKeptChangeNotes);
}

TEST_F(Catalogs, AnOldSnapshotKeepsItsShapeAfterTheCacheHasForgottenIt) {
  Table table = new_table("v0", {{"a", TypeId::kInt4}});
  client().save(table);
  client().commit();
  const auto old = connect();
  old->commit(Isolation::kRepeatableRead);
  (void)old->transaction.begin_statement(txn::Transaction::Intent::kRead);

  for (int version = 1; version <= 40; ++version) {
    table.name = fmt::format("v{}", version);
    client().save(table);
    client().commit();
    EXPECT_EQ(client().catalog()->table(table.oid).name, table.name);
  }
  EXPECT_EQ(old->catalog()->table(table.oid).name, "v0");
}

TEST_F(Catalogs, ASavepointBringsBackThePrivateShape) {
  Table table = new_table("first", {});
  client().save(table);
  const txn::Savepoint savepoint = client().transaction.savepoint();
  table.name = "second";
  client().save(table);
  EXPECT_EQ(client().catalog()->table(table.oid).name, "second");

  client().transaction.rollback_to(savepoint, txn::Rollback::kUser);
  client().session.rolled_back_to_savepoint();
  EXPECT_EQ(client().catalog()->table(table.oid).name, "first");
  client().rollback();
  EXPECT_EQ(client().catalog()->find_table(table.oid), nullptr);
}

TEST_F(Catalogs, AShapeLargerThanAnEntryGrowsShrinksAndSurvivesARestart) {
  Table table = new_table("wide", {});
  for (const std::size_t columns : {600, 3, 1600, 200}) {
    table.columns.assign(columns, {std::string(40, 'c'), {TypeId::kVarchar, 14}});
    client().save(table);
    client().commit();
    restart();
    const CatalogPtr catalog = client().catalog();
    ASSERT_EQ(catalog->table(table.oid).columns.size(), columns);
    EXPECT_EQ(catalog->table(table.oid).columns.back().type, types::Type(TypeId::kVarchar, 14));
  }
}

TEST_F(Catalogs, AWriterStartsAgainOnlyIfItsOwnTableChanged) {
  Table mine = new_table("mine", {});
  Table other = new_table("other", {});
  client().save(mine);
  client().commit();
  const auto writer = connect();
  const std::vector<Oid> written{mine.oid};

  const auto lock_after_change_to = [&](Table& changed, Isolation isolation) {
    writer->commit(isolation);
    const CatalogPtr seen = writer->catalog();
    client().save(changed);
    client().commit();
    const bool locked = writer->session.lock_for_write(*seen, written);
    writer->rollback();
    return locked;
  };
  EXPECT_TRUE(lock_after_change_to(other, Isolation::kReadCommitted));
  EXPECT_TRUE(lock_after_change_to(other, Isolation::kRepeatableRead));
  EXPECT_FALSE(lock_after_change_to(mine, Isolation::kReadCommitted));
  EXPECT_FALSE(lock_after_change_to(mine, Isolation::kRepeatableRead));
  mine.name = "renamed";
  EXPECT_EQ(state_of([&] { lock_after_change_to(mine, Isolation::kRepeatableRead); }), "40001");
}

using Sequences = CatalogTest;

TEST_F(Sequences, NoValueRepeatsAcrossRestarts) {
  for (const std::int64_t increment : {1, 7, -3}) {
    Table shape = new_sequence({.increment = increment, .min = -1'000'000, .max = 1'000'000});
    client().save(shape);
    client().commit();
    std::set<std::int64_t> seen;
    for (const int taken : {1, 32, 33, 34, 1000, 2}) {
      client().catalog();
      for (int i = 0; i < taken; ++i) {
        const std::int64_t value = client().session.next_value(shape);
        ASSERT_TRUE(seen.insert(value).second) << value;
      }
      client().transaction.await_saved(txn::Reveals::kContents);
      restart();
    }
  }
}

TEST_F(Sequences, AChangedIncrementIsLoggedBeforeItIsUsed) {
  Table shape = new_sequence({.max = 1'000'000});
  client().save(shape);
  client().commit();
  client().catalog();
  client().session.next_value(shape);
  shape.sequence.increment = 1000;
  const std::int64_t seen = client().session.next_value(shape);
  client().commit();
  restart();
  client().catalog();
  shape.sequence.increment = 1;
  EXPECT_GT(client().session.next_value(shape), seen);
}

TEST_F(Sequences, TheReserveStopsAtTheEndOfTheIntegers) {
  constexpr std::int64_t kMax = std::numeric_limits<std::int64_t>::max();
  Table shape = new_sequence({.increment = 2, .max = kMax, .first_value = kMax - 3});
  client().save(shape);
  client().commit();
  client().catalog();
  EXPECT_EQ(client().session.next_value(shape), kMax - 3);
  EXPECT_EQ(client().session.next_value(shape), kMax - 1);
  EXPECT_EQ(state_of([&] { client().session.next_value(shape); }), "2200H");
  client().commit();
  restart();
  client().catalog();
  EXPECT_EQ(state_of([&] { client().session.next_value(shape); }), "2200H");
}

}  // namespace
}  // namespace baton::catalog
