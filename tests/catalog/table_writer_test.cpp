// Random changes to rows and columns, judged against a map.
#include <algorithm>
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "catalog/fixture.h"
#include "catalog/index_entries.h"
#include "catalog/row_reader.h"

namespace baton::catalog {
namespace {

using types::TypeId;
using types::Value;
using Row = std::vector<Value>;

constexpr ColumnPosition kId = 0;
constexpr ColumnPosition kCode = 1;   // Unique.
constexpr ColumnPosition kGroup = 2;  // Indexed.
constexpr ColumnPosition kFirstPlain = 3;

const types::Type kMoney = types::with_modifiers(TypeId::kNumeric, std::array{18, 2});

class Writer : public CatalogTest {
 protected:
  template <typename Action>
  void statement(std::span<const ColumnPosition> assigned, Action action) {
    const txn::View view = client().transaction.begin_statement(txn::Transaction::Intent::kWrite);
    const CatalogPtr catalog = client().session.catalog(view);
    TableWriter writer(*catalog, catalog->table(table_.oid), compiler_, assigned);
    action(writer, WriteContext{client().session, view, arena_, printing_});
  }

  void insert(const Row& row) {
    statement({}, [&](TableWriter& writer, const auto& context) { writer.insert(context, row); });
  }
  void update(const Entries::value_type& old, std::span<const ColumnPosition> columns,
              const Row& values) {
    statement(columns, [&](TableWriter& writer, const auto& context) {
      EXPECT_EQ(writer.update(context, {old.first, old.second}, values, txn::Basis::kView, newest_),
                txn::Outcome::kDone);
    });
  }
  void erase(const Entries::value_type& old) {
    statement({}, [&](TableWriter& writer, const auto& context) {
      EXPECT_EQ(writer.erase(context, {old.first, old.second}, txn::Basis::kView, newest_),
                txn::Outcome::kDone);
    });
  }
  Entries entries(TreeId tree) { return scan_entries(client().transaction.newest_view(), tree); }

  Value noise(std::size_t bytes) {
    char* text = arena_.allocate(bytes);
    std::generate_n(text, bytes, [&] { return 'a' + random_() % 26; });
    return Value::of_bytes({text, bytes});
  }

  Table table_;
  NoExpressions compiler_;
  Arena arena_;
  types::Context printing_;
  std::string newest_;
  std::mt19937_64 random_;
};

TEST_F(Writer, UpdatingAFixedColumnChangesOnlyItsOwnBytes) {
  table_ = new_table("accounts", {{"id", TypeId::kInt8},
                                  {"owner", TypeId::kText},
                                  {"balance", kMoney},
                                  {"profile", TypeId::kText}});
  add_index(table_, {{kId}}, true, IndexConstraint::kPrimaryKey);
  client().save(table_);
  insert({Value::of_int(1), noise(20), Value::of_decimal(5, 2), noise(300'000)});
  const auto before = entries(table_.tree).front();
  const Entries chunks = entries(table_.large_value_tree);
  EXPECT_GT(chunks.size(), 10);

  update(before, std::array<ColumnPosition, 1>{2}, {Value::of_decimal(-999'999'999'999, 2)});
  const std::string after = entries(table_.tree).front().second;
  ASSERT_EQ(after.size(), before.second.size());
  EXPECT_LE(std::inner_product(after.begin(), after.end(), before.second.begin(), 0, std::plus(),
                               std::not_equal_to()),
            8);
  EXPECT_EQ(entries(table_.large_value_tree), chunks);
}

TEST_F(Writer, ARowOrKeyThatCannotFitIsRefused) {
  table_ = new_table("wide", std::vector<Column>(1100, {"n", TypeId::kInt8}));
  client().save(table_);
  EXPECT_EQ(state_of([&] { insert(Row(1100, Value::of_int(1))); }), "54000");

  table_ = new_table("long", {{"key", TypeId::kText}});
  add_index(table_, {{kId}}, false);
  client().save(table_);
  EXPECT_EQ(state_of([&] { insert({noise(3000)}); }), "54000");
}

// The seed, whose lowest bit says whether the table has a primary key.
class WriterModel : public Writer, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    Writer::SetUp();
    random_.seed(GetParam());
    table_ = new_table("t", {{"id", TypeId::kInt8, true},
                             {"code", TypeId::kText},
                             {"group", TypeId::kInt4},
                             {"note", TypeId::kText},
                             {"amount", kMoney}});
    add_index(table_, {{kId}}, true,
              GetParam() % 2 == 0 ? IndexConstraint::kPrimaryKey : IndexConstraint::kNone);
    add_index(table_, {{kCode}}, true);
    add_index(table_, {{.column = kGroup, .descending = true}}, false);
    add_index(table_, {{kGroup}, {kId}}, false);
    client().save(table_);
  }

  Value random_value(ColumnPosition position) {
    if (position == kId) {
      return Value::of_int(static_cast<int>(random_() % 120) - 60);
    }
    if (random_() % 5 == 0) {
      return Value::null();
    }
    if (position == kCode) {
      return noise(random_() % 3);
    }
    switch (table_.columns[position].type.id) {
      case TypeId::kText:
        return noise(std::array{0, 9, 250, 1900, 5000, 70'000}[random_() % 6]);
      case TypeId::kNumeric:
        return Value::of_decimal(static_cast<std::int32_t>(random_()), 2);
      default:
        return Value::of_int(random_() % 5);
    }
  }

  ColumnPosition random_column() {
    const std::vector<ColumnPosition> live = table_.live_columns();
    return live[random_() % live.size()];
  }

  // Runs the change, which must fail exactly if `row` collides with one that the model holds.
  bool attempt(const Row& row, const std::function<void()>& change) {
    const bool collides = std::ranges::any_of(model_, [&](const auto& each) {
      return each.first == row[kId].as_int() ||
             (!row[kCode].is_null() && each.second[kCode].identical(row[kCode]));
    });
    const txn::Savepoint savepoint = client().transaction.savepoint();
    EXPECT_EQ(state_of(change), collides ? "23505" : "none");
    if (collides) {
      client().transaction.rollback_to(savepoint, txn::Rollback::kUser);
    } else {
      model_[row[kId].as_int()] = row;
    }
    return !collides;
  }

  void insert_random() {
    Row row(table_.columns.size());
    for (const ColumnPosition position : table_.live_columns()) {
      row[position] = random_value(position);
    }
    attempt(row, [&] { insert(row); });
  }

  void change_random(bool erasing) {
    const Entries stored = entries(table_.tree);
    const auto& old = stored[random_() % stored.size()];
    const Row before = model_.extract(decode(old)[kId].as_int()).mapped();
    if (erasing) {
      erase(old);
      return;
    }
    const std::set<ColumnPosition> chosen{random_column(), random_column()};
    const std::vector<ColumnPosition> columns(chosen.begin(), chosen.end());
    Row after = before;
    Row values;
    for (const ColumnPosition position : columns) {
      values.push_back(after[position] = random_value(position));
    }
    if (!attempt(after, [&] { update(old, columns, values); })) {
      model_[before[kId].as_int()] = before;
    }
  }

  void change_shape() {
    if (const ColumnPosition victim = random_column(); victim >= kFirstPlain) {
      table_.columns[victim].dropped = true;
      table_.columns[victim].dropped_in = ++table_.layout_version;
    } else {
      const std::array<types::Type, 3> types{TypeId::kText, TypeId::kInt2, kMoney};
      table_.columns.push_back(
          {.name = "added", .type = types[random_() % 3], .added_in = ++table_.layout_version});
      const Value missing = random_value(table_.columns.size() - 1);
      if (!missing.is_null()) {
        types::pack_value(missing, table_.columns.back().missing_value.emplace());
      }
      for (auto& [id, row] : model_) {
        row.push_back(missing);
      }
    }
    client().save(table_);
  }

  Row decode(const Entries::value_type& entry) {
    Row row(table_.columns.size());
    RowReader(table_, table_.live_columns())
        .read_row({entry.first, entry.second}, client().transaction, arena_, row);
    return row;
  }

  void verify_rows(const Entries& stored) {
    ASSERT_EQ(stored.size(), model_.size());
    std::vector<txn::Entry> batch;
    for (const auto& [key, value] : stored) {
      batch.push_back({key, value});
    }
    const std::vector<ColumnPosition> live = table_.live_columns();
    std::vector<Row> columns(live.size(), Row(batch.size()));
    std::vector<Value*> out;
    std::ranges::transform(columns, std::back_inserter(out), [](Row& each) { return each.data(); });
    Arena scratch;
    RowReader(table_, live).read_batch(batch, client().transaction.newest_view(), scratch, out);
    for (std::size_t r = 0; r < batch.size(); ++r) {
      const Row& expected = model_.at(columns[kId][r].as_int());
      for (std::size_t i = 0; i < live.size(); ++i) {
        ASSERT_TRUE(columns[i][r].identical(expected[live[i]])) << "column " << live[i];
      }
    }
  }

  void verify_index(const Entries& stored, const Index& index) {
    IndexEntries builder(table_, index, compiler_);
    Entries expected;
    for (const auto& row : stored) {
      const txn::Entry entry = *builder.entry_of(decode(row), row.first, arena_, newest_);
      EXPECT_EQ(row_key_of(index, entry), row.first);
      expected.emplace_back(entry.key, entry.value);
    }
    std::ranges::sort(expected);
    EXPECT_EQ(entries(index.tree), expected) << index.name;
  }

  void verify() {
    const Entries stored = entries(table_.tree);
    verify_rows(stored);
    for (const Index& index : table_.indexes) {
      if (!index.is_primary()) {
        verify_index(stored, index);
      }
    }
  }

  std::map<std::int64_t, Row> model_;
};

TEST_P(WriterModel, AgreesWithAMap) {
  for (int step = 1; step <= 800 && !HasFailure(); ++step) {
    const unsigned choice = random_() % 100;
    if (choice < 35 || model_.empty()) {
      insert_random();
    } else if (choice < 96) {
      change_random(choice < 50);
    } else {
      change_shape();
    }
    if (step % 200 == 0) {
      client().commit();
      verify();
    }
  }
  for (const auto& row : entries(table_.tree)) {
    erase(row);
  }
  model_.clear();
  verify();
  EXPECT_EQ(entries(table_.large_value_tree).size(), 0) << "chunks outlived their rows";
}

INSTANTIATE_TEST_SUITE_P(Seeds, WriterModel, testing::Range(0, 6));

}  // namespace
}  // namespace baton::catalog
