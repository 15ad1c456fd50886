// A move of existing rows, a step at a time, among writers, old snapshots and crashes.
#include "catalog/side_move.h"

#include <deque>
#include <map>
#include <random>

#include "base/schedule_point.h"
#include "catalog/fixture.h"
#include "catalog/row_reader.h"

namespace baton::catalog {
namespace {

class MovingRows : public CatalogTest, public testing::WithParamInterface<int> {
 protected:
  using Value = types::Value;
  using Rows = std::map<std::int64_t, std::pair<std::int64_t, std::string>>;
  static constexpr std::int64_t kRows = 1500;

  struct Snapshot {
    explicit Snapshot(std::unique_ptr<Client> connected, Rows all)
        : client(std::move(connected)), rows(std::move(all)) {
      client->commit(txn::Isolation::kRepeatableRead);
      view.emplace(client->transaction.begin_statement(txn::Transaction::Intent::kWrite));
    }

    std::unique_ptr<Client> client;
    std::optional<txn::View> view;
    Rows rows;
    Entries read;  // By the writer, which has yet to change them.
  };

  txn::Store& store() { return client().transaction.store(); }
  std::string text(std::size_t bytes) {
    return std::string(bytes, 'a') + std::to_string(random_());
  }

  void fill() {
    table_ = new_table("t", {{"id", types::TypeId::kInt8},
                             {"n", types::TypeId::kInt8},
                             {"body", types::TypeId::kText}});
    add_index(table_, {{0}}, true, IndexConstraint::kPrimaryKey);
    client().save(table_);
    {
      const txn::View view = client().transaction.newest_view();
      TableWriter writer(*client().session.catalog(view), table_, compiler_);
      for (std::int64_t id = 0; id < kRows; ++id) {
        rows_[id] = {0, text(id % 10 == 0 ? 0 : 100)};
        writer.insert(
            {client().session, view, arena_, printing_},
            std::array{Value::of_int(id), Value::of_int(0), Value::of_bytes(rows_[id].second)});
      }
    }
    table_.columns[2].storage = ColumnStorage::kExternal;
    client().save(table_);
    client().commit();
  }

  // Returns how many rows have a value apart.
  std::size_t verify(const txn::View& view, const Rows& expected) {
    RowReader reader(table_, table_.live_columns());
    Arena arena;
    Rows found;
    std::size_t apart = 0;
    for (const auto& [key, stored] : scan_entries(view, table_.tree)) {
      std::array<Value, 3> row;
      reader.read({key, stored}, view, arena, row.data());
      found[row[0].as_int()] = {row[1].as_int(), std::string(row[2].as_bytes())};
      apart += reader.needs_side_entry(stored) ? 1 : 0;
    }
    EXPECT_TRUE(found == expected);
    if (!is_being_moved(view, table_)) {
      EXPECT_EQ(scan_entries(view, table_.large_value_tree).size(), apart);
    }
    return apart;
  }

  // Nobody else writes, so nothing may conflict.
  void write(Snapshot& writer) {
    const WriteContext context{writer.client->session, *writer.view, arena_, printing_};
    const CatalogPtr catalog = writer.client->session.catalog(*writer.view);
    for (const auto& [key, stored] : std::exchange(writer.read, {})) {
      const std::int64_t id = RowLayout(table_, 0).slots[0].load_key(key.data()).as_int();
      auto& [n, body] = writer.rows[id];
      const auto kind = random_() % 5;
      const ColumnPosition column = kind < 2 ? 1 : 2;
      column == 1 ? void(++n) : void(body = text(kind == 2 ? 0 : 100));
      const Value value = column == 1 ? Value::of_int(n) : Value::of_bytes(body);
      TableWriter rows(*catalog, table_, compiler_, {&column, 1});
      std::string unused;
      EXPECT_EQ(kind == 4
                    ? rows.erase(context, {key, stored}, txn::Basis::kView, unused)
                    : rows.update(context, {key, stored}, {&value, 1}, txn::Basis::kView, unused),
                txn::Outcome::kDone);
      if (kind == 4) {
        writer.rows.erase(id);
      }
    }
    writer.view.reset();
  }

  // It reads, writes and ends in three turns.
  void take_writers_turn() {
    if (!writer_) {
      writer_.emplace(connect(), rows_);
      std::ranges::sample(scan_entries(*writer_->view, table_.tree),
                          std::back_inserter(writer_->read), 25, random_);
    } else if (writer_->view) {
      write(*writer_);
    } else {
      if (random_() % 3 != 0) {
        writer_->client->commit();
        rows_ = writer_->rows;
      }
      writer_.reset();
    }
  }

  // Returns false if there is nothing to move.
  bool take_movers_turn() {
    store().clean_up();
    if (!move_) {
      txn::Transaction transaction(store());
      const auto keys = SideMove::find_work(client().session.manager(), store(),
                                            transaction.newest_view(), table_);
      if (!keys) {
        return false;
      }
      move_.emplace(client().session.manager(), store(), table_, *keys, 16 << 10);
    }
    if (move_->step(room_) == SideMove::Progress::kEnded) {
      move_.reset();
    }
    return true;
  }

  Table table_;
  Rows rows_;
  std::optional<Snapshot> writer_;
  std::deque<Snapshot> readers_;
  std::optional<SideMove> move_;
  std::uint64_t room_ = UINT64_MAX;
  std::mt19937_64 random_;

 private:
  NoExpressions compiler_;
  Arena arena_;
  types::Context printing_;
};

TEST_P(MovingRows, NoSnapshotOrWriterNotices) {
  random_.seed(GetParam());
  fill();
  const ScheduleHook between("side_move.before_strip", [&] {
    for (auto turns = random_() % 4; turns > 0; --turns) {
      take_writers_turn();
    }
  });
  for (int turn = 0; turn < 150; ++turn) {
    if (const auto choice = random_() % 40; choice < 18) {
      room_ = random_() % 3 == 0 ? 0 : UINT64_MAX;
      take_movers_turn();
    } else if (choice < 30) {
      take_writers_turn();
    } else if (choice < 33) {
      readers_.emplace_back(connect(), rows_);
    } else if (choice < 39 && !readers_.empty()) {
      verify(*readers_.front().view, readers_.front().rows);
      readers_.pop_front();
    } else if (choice == 39 && readers_.empty() && !writer_) {
      move_.reset();
      restart();
    }
  }
  readers_.clear();
  room_ = UINT64_MAX;
  while (writer_ || take_movers_turn()) {
    writer_ ? take_writers_turn() : void();
  }
  const txn::View view = client().transaction.newest_view();
  EXPECT_FALSE(is_being_moved(view, table_));
  EXPECT_GT(verify(view, rows_), rows_.size() * 3 / 4);
}

TEST_F(MovingRows, RowsKeepTheirStampsAndWaitForAnOldSnapshot) {
  fill();
  const Entries before = scan_entries(client().transaction.newest_view(), table_.tree);
  const TxnId loader = store().last_writer_of(table_.tree, before[1].first);
  readers_.emplace_back(connect(), rows_);
  for (int turn = 0; turn < 50; ++turn) {
    take_movers_turn();
  }
  EXPECT_EQ(verify(client().transaction.newest_view(), rows_), 0);
  readers_.clear();
  while (take_movers_turn()) {
  }
  EXPECT_EQ(verify(client().transaction.newest_view(), rows_), kRows * 9 / 10);
  EXPECT_EQ(store().last_writer_of(table_.tree, before[1].first), loader);
}

TEST_F(MovingRows, CopiesOnlyAShareOfTheRoomAndStripsWithNone) {
  fill();
  const auto entries_after_turns = [&](std::uint64_t room) {
    room_ = room;
    for (int turn = 0; turn < 50; ++turn) {
      take_movers_turn();
    }
    return scan_entries(client().transaction.newest_view(), table_.large_value_tree).size();
  };
  readers_.emplace_back(connect(), rows_);
  EXPECT_EQ(entries_after_turns(0), 0);
  const std::size_t copied = entries_after_turns(3 * 256 * (16 << 10)) - 1;  // Less the note.
  EXPECT_GT(copied, 0);
  EXPECT_LT(copied, kRows / 3);

  readers_.clear();
  move_.reset();
  restart();
  EXPECT_EQ(entries_after_turns(0), copied + 1);
  EXPECT_EQ(verify(client().transaction.newest_view(), rows_), copied);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MovingRows, testing::Range(0, 8));
// In these, a later range is swept while an earlier one must be swept again.
INSTANTIATE_TEST_SUITE_P(SweptOutOfOrder, MovingRows, testing::Values(78, 188, 279));

}  // namespace
}  // namespace baton::catalog
