// baton_check() on tables that are damaged on purpose, beneath SQL.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <libpq-fe.h>

#include <functional>

#include "base/schedule_point.h"
#include "support/test_server.h"
#include "tree/check.h"
#include "tree/descent.h"
#include "tree/write_record.h"
#include "txn/core.h"
#include "txn/scan.h"
#include "txn/transaction.h"

namespace baton::test {
namespace {

using testing::HasSubstr;
using testing::MatchesRegex;

constexpr std::size_t kFirstSlotOffset = 48;

// Returns the first value of the last result, or the error.
std::string ask(const TestServer& node, const std::string& sql) {
  const std::unique_ptr<PGconn, void (*)(PGconn*)> session(PQconnectdb(node.conninfo().c_str()),
                                                           &PQfinish);
  const std::unique_ptr<PGresult, void (*)(PGresult*)> result(PQexec(session.get(), sql.c_str()),
                                                              &PQclear);
  return PQntuples(result.get()) > 0 ? PQgetvalue(result.get(), 0, 0)
                                     : PQresultErrorMessage(result.get());
}

class Check : public testing::Test {
 protected:
  Check() {
    EXPECT_EQ(ask(node, R"(
        CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, note text NOT NULL);
        CREATE INDEX t_note ON t (upper(note) DESC) WHERE id % 2 = 1;
        INSERT INTO t SELECT n, nullif(n, 5), repeat(n || ' ', 40) FROM generate_series(1, 2000) n)"),
              "");
  }

  std::string findings() const {
    return ask(node, "SELECT array_to_string(baton_check() || baton_check('t'), E'\\n')");
  }

  TreeId tree_of(const std::string& name) const {
    return TreeId{
        std::stoull(ask(node, "SELECT relfilenode FROM pg_class WHERE relname = '" + name + "'"))};
  }

  // Commits what `change` does, given the tree's first two entries.
  using Entries = std::array<std::pair<std::string, std::string>, 2>;
  template <typename Change>
  void tamper(TreeId tree, Change change) {
    txn::Transaction transaction(*node.store);
    transaction.begin(txn::Isolation::kReadCommitted);
    {
      const txn::View view = transaction.begin_statement(txn::Transaction::Intent::kWrite);
      txn::Scan scan(view.of(tree), {}, txn::Direction::kForward);
      Entries first;
      for (auto& [key, value] : first) {
        const txn::Entry entry = scan.next(1).front();
        key = entry.key;
        value = entry.value;
      }
      change(transaction, view, first);
    }
    transaction.commit();
  }

  void erase_first(TreeId tree) {
    tamper(tree, [&](txn::Transaction& writer, const txn::View& view, const Entries& first) {
      writer.erase(view, tree, first[0].first, txn::Basis::kView, unused);
    });
  }

  void give_first_the_value_of_second(TreeId tree) {
    tamper(tree, [&](txn::Transaction& writer, const txn::View& view, const Entries& first) {
      writer.update(view, tree, first[0].first, first[1].second, txn::Basis::kView, unused);
    });
  }

  // The findings while the table's first node at that level is changed, in memory only.
  std::string findings_with(int level, const std::function<void(tree::Node&, char*)>& change) {
    tree::Forest& forest = node.store->core().forest;
    const PageId id = tree::descend(forest, tree_of("t"), {}, level)->node.id();
    tree::PageBuffer original{};
    {
      const pages::WriteGuard page = forest.pool.write(id);
      std::copy_n(page.data(), pages::kPageBytes, original.bytes);
      tree::Node changed(page.data());
      change(changed, page.data());
    }
    const std::string found = findings();
    std::ranges::copy(original.bytes, forest.pool.write(id).data());
    return found;
  }

  TestServer node;
  std::string unused;
};

TEST_F(Check, PassesSoundTablesOfEveryShape) {
  EXPECT_EQ(ask(node, R"(
      DELETE FROM t WHERE id < 700;
      UPDATE t SET note = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 999) n)
        WHERE id = 800;
      ALTER TABLE t ADD extra int NOT NULL DEFAULT 3, DROP code;
      CREATE INDEX ON t (extra, id))"),
            "");
  EXPECT_EQ(findings(), "");
  EXPECT_EQ(ask(node, "CREATE TABLE keyless (n int UNIQUE); SELECT baton_check('keyless')"), "{}");
  EXPECT_THAT(ask(node, "SELECT baton_check('pg_class')"), HasSubstr("is not a table"));
}

// Long keys make many leaves, and so several pieces.
TEST_F(Check, SeesEachEntryOnceInATableOfManyPieces) {
  EXPECT_EQ(ask(node, R"(
      CREATE TABLE wide (key text PRIMARY KEY, n int);
      CREATE INDEX wide_n ON wide (n);
      INSERT INTO wide SELECT repeat('x', 900) || n, n % 3 FROM generate_series(1, 6000) n;
      SELECT baton_check('wide'))"),
            "{}");
  EXPECT_GT(tree::count_leaves(node.store->core().forest, tree_of("wide")), 300U);
  erase_first(tree_of("wide_n"));
  EXPECT_EQ(ask(node, "SELECT cardinality(baton_check('wide'))"), "1");
}

TEST_F(Check, FindsARowThatAnIndexLacks) {
  erase_first(tree_of("t_code_key"));
  EXPECT_EQ(findings(),
            "index \"t_code_key\": no entry leads to the row with key 8000000000000001");
}

TEST_F(Check, FindsEntriesWhoseRowIsGone) {
  erase_first(tree_of("t"));
  EXPECT_EQ(findings(),
            "index \"t_code_key\": an entry leads to no row, with key 8000000000000001\n"
            "index \"t_note\": an entry leads to no row, with key 8000000000000001");
}

TEST_F(Check, FindsAnEntryThatLeadsToAnotherRow) {
  give_first_the_value_of_second(tree_of("t_code_key"));
  EXPECT_EQ(findings(),
            "index \"t_code_key\": no entry leads to the row with key 8000000000000001\n"
            "index \"t_code_key\": an entry does not match the row with key 8000000000000002");
}

TEST_F(Check, FindsARowThatChangedBehindItsIndexes) {
  give_first_the_value_of_second(tree_of("t"));
  EXPECT_THAT(findings(),
              HasSubstr("\"t_note\": an entry does not match the row with key 8000000000000001"));
}

TEST_F(Check, FindsNullInANotNullColumn) {
  ask(node, R"(CREATE TABLE loose (id int PRIMARY KEY, code int, note text);
               INSERT INTO loose VALUES (1, 1, NULL), (2, 2, NULL))");
  std::string row;
  tamper(tree_of("loose"), [&](auto&, auto&, const Entries& first) { row = first[0].second; });
  const TreeId tree = tree_of("t");
  tamper(tree, [&](txn::Transaction& writer, const txn::View& view, const Entries& first) {
    writer.update(view, tree, first[0].first, row, txn::Basis::kView, unused);
  });
  EXPECT_THAT(findings(), HasSubstr("the row with key 8000000000000001 has NULL in \"note\""));
}

TEST_F(Check, FindsALargeValueThatLacksAPiece) {
  ask(node, R"(UPDATE t SET note = (SELECT string_agg(md5(n::text), '')
                                    FROM generate_series(1, 999) n) WHERE id = 2)");
  erase_first(TreeId{raw(tree_of("t")) + 1});
  EXPECT_THAT(findings(), HasSubstr("key 8000000000000002 cannot be read: large value"));
}

TEST_F(Check, ADamagedLargeValueFailsOnlyTheQueriesThatUseItsBytes) {
  ask(node, R"(DROP INDEX t_note; UPDATE t SET note = repeat('a', 5000) WHERE id = 900;
               UPDATE t SET note = repeat('b', 5000) WHERE id <> 900)");
  erase_first(TreeId{raw(tree_of("t")) + 1});
  EXPECT_THAT(ask(node, "SELECT max(note) FROM t"), HasSubstr("incomplete or damaged"));
  EXPECT_EQ(ask(node, "SELECT id, note FROM t ORDER BY id % 1000 DESC, id LIMIT 1"), "999");
  EXPECT_EQ(ask(node, "SELECT * FROM t ORDER BY id OFFSET 950 LIMIT 1"), "951");
  EXPECT_EQ(ask(node, "SELECT DISTINCT ON (id % 2) id, note FROM t ORDER BY id % 2, id"), "2");
  EXPECT_EQ(ask(node, "SELECT count(*) FROM t WHERE id % 2 = 1 AND right(note, 1) = 'b'"), "1000");
  EXPECT_EQ(
      ask(node,
          "ALTER TABLE t ALTER note DROP NOT NULL; SELECT count(*) FROM t WHERE note IS NULL"),
      "0");
  EXPECT_EQ(ask(node, "UPDATE t SET note = repeat('c', 5000) WHERE id = 900"), "");
  EXPECT_EQ(findings(), "");
}

TEST_F(Check, MatchesSideEntriesToTheirRows) {
  // Or they would be moved in the background, and meanwhile an entry may lack a row.
  EXPECT_EQ(ask(node, "UPDATE t SET note = 'short' WHERE id NOT IN (2, 3)"), "");
  EXPECT_EQ(
      ask(node, R"(DROP INDEX t_note; ALTER TABLE t DROP code, ALTER note SET STORAGE EXTERNAL;
                         UPDATE t SET note = note || '.' WHERE id IN (2, 3))"),
      "");
  EXPECT_EQ(findings(), "");
  const TreeId side{raw(tree_of("t")) + 1};
  tamper(side, [&](txn::Transaction& writer, const txn::View& view, const Entries& first) {
    std::string key = first[0].first;
    key.back() = 1;
    writer.insert(view, side, key, first[0].second);
  });
  EXPECT_EQ(findings(), "values are kept apart for no row, with key 8000000000000001");
  erase_first(side);
  erase_first(side);
  EXPECT_THAT(findings(), HasSubstr("key 8000000000000002 cannot be read: a value that is kept"));
}

TEST_F(Check, FindsEachKindOfBrokenNode) {
  using tree::Node;
  const auto flaw = [](const std::string& what) {
    return MatchesRegex("rows: page [0-9]+ [^\n]*" + what);
  };
  const auto repoint = [](Node& root, PageId child) { store(root.payload_data(0), child); };
  const auto key_bytes = [](Node& leaf, int slot) { return leaf.payload_data(slot) - 4; };
  EXPECT_THAT(findings_with(0, [&](Node& leaf, char*) { key_bytes(leaf, 3)[3] = 1; }),
              flaw("slot 3, that is out of order"));
  EXPECT_THAT(findings_with(0, [&](Node& leaf, char*) { key_bytes(leaf, 3)[1] = 9; }),
              flaw("lies outside the page's keys"));
  EXPECT_THAT(findings_with(0, [&](Node&, char* page) { ++page[kFirstSlotOffset]; }),
              flaw("a search would miss"));
  EXPECT_THAT(findings_with(0, [](Node& leaf, char*) { leaf.replace(2, "short"); }),
              flaw("has a wrong length"));
  EXPECT_THAT(findings_with(0, [](Node&, char* page) { std::fill_n(page + 64, 64, '\xFF'); }),
              flaw("has a malformed layout"));
  EXPECT_THAT(findings_with(0, [](Node&, char* page) { std::fill_n(page + 16, 999, 0); }),
              flaw("is blank"));
  EXPECT_THAT(findings_with(1, [&](Node& root, char*) { repoint(root, root.child(1)); }),
              flaw("covers other keys than its parent says"));
  EXPECT_THAT(
      findings_with(1, [&](Node& root, char*) { repoint(root, tree::root_of(root.tree())); }),
      flaw("is at level 1 instead of 0"));
  EXPECT_THAT(findings_with(1, [&](Node& root, char*) { repoint(root, PageId{1}); }),
              flaw("belongs to tree 1"));
  EXPECT_THAT(findings_with(1, [](Node& root, char*) { root.remove(0, 1); }),
              flaw("has no child for its first keys"));
  EXPECT_EQ(findings(), "");
}

TEST_F(Check, FindsAPageThatIsInUseButMarkedFree) {
  tree::Forest& forest = node.store->core().forest;
  const std::uint64_t leaf = raw(tree::descend(forest, tree_of("t"), {})->node.id());
  forest.pool.write(PageId{0}).data()[pages::kPageHeaderBytes + leaf / 8] ^= 1 << leaf % 8;
  EXPECT_EQ(findings(), fmt::format("rows: page {} is in use but marked as free", leaf));
}

TEST_F(Check, IsNotMisledByASplitOrMergeBetweenAParentAndItsChild) {
  const TreeId tree = tree_of("t");
  tree::Forest& forest = node.store->core().forest;
  const std::uint64_t before = forest.structure_changes;
  int steps = 0;
  const ScheduleHook change("check.before_child", [&] {
    if (++steps == 2) {
      ask(node, "UPDATE t SET note = repeat(note, 5) WHERE id < 300");
    } else if (steps == 9) {
      ask(node, "DELETE FROM t WHERE id < 1500");
      node.store->clean_up();
    }
  });
  tree::check_tree(forest, tree, [](const std::string& damage) { ADD_FAILURE() << damage; });
  EXPECT_GT(steps, 9);
  EXPECT_GT(forest.structure_changes, before + 20);
}

TEST_F(Check, ALargeDeleteGoesThroughEachIndexInKeyOrderAndLeavesItSound) {
  log::Log& log = node.store->log();
  log::Reader reader(log, log.appended());
  EXPECT_EQ(ask(node, "DELETE FROM t WHERE id > 10"), "");
  std::map<TreeId, std::vector<std::string>> erased;
  for (auto records = reader.next(log.saved()); !records.empty();
       records = reader.next(log.saved())) {
    for (const log::Record& record : records) {
      if (std::string buffer; tree::WriteRecord::is_in(record)) {
        const tree::Version version = tree::WriteRecord::decode(record, buffer).version;
        erased[version.tree].emplace_back(version.key);
      }
    }
  }
  EXPECT_EQ(erased.size(), 3U);
  for (const auto& [tree, keys] : erased) {
    EXPECT_TRUE(std::ranges::is_sorted(keys));
  }
  EXPECT_EQ(findings(), "");
}

}  // namespace
}  // namespace baton::test
