// Any recent moment's snapshot. tests/e2e/test_recent_past.py steps the clock.
#include <random>

#include "txn/commit_time.h"
#include "txn/core.h"
#include "txn/harness.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;

std::string bytes_of(const Snapshot& snapshot) {
  std::string bytes;
  ByteWriter out(bytes);
  snapshot.encode(out.varint(snapshot.commit_time));
  return bytes;
}

class RecentPastTest : public StoreTest {
 protected:
  void SetUp() override {
    options_.history = 1h;
    options_.retention_bytes = 2 << 20;
    start();
  }

  // A time that no commit has.
  static std::int64_t moment() {
    const std::int64_t time = wall_micros() + 1;
    while (wall_micros() <= time) {
    }
    return time;
  }

  void set(const std::string& value) {
    Client writer(primary(), tree_);
    if (!writer.put_new("key", value)) {
      writer.set("key", value);
    }
    writer.commit();
    values_[moment()] = value;
  }

  void tidy() {
    while (primary().core().past->step() == Duration::zero()) {
    }
    primary().clean_up();
  }

  std::string value_at(std::int64_t time) {
    Client reader(primary(), tree_, Isolation::kRepeatableRead);
    reader.import_snapshot(primary().kept().token_at(time));
    return reader.get("key").value_or("none");
  }

  std::map<std::int64_t, std::string> values_;
};

TEST_F(RecentPastTest, GivesEachMomentThroughRestartsWithOpenWritersAndRollbacks) {
  std::mt19937 random(1);
  for (int life = 0; life < 3; ++life) {
    std::vector<std::unique_ptr<Client>> others(20);
    for (int step = 0; step < 3000; ++step) {
      std::unique_ptr<Client>& other = others[random() % others.size()];
      if (other && random() % 4 == 0) {
        other->commit();
      }
      other = std::make_unique<Client>(primary(), tree_);
      other->put_new(fmt::format("{} {}", life, step), "");
      if (step % 30 == 0) {
        set(fmt::format("{} {}", life, step));
      }
      if (step == 2500) {
        tidy();
      }
    }
    others.clear();
    restart_primary();
    tidy();
  }
  for (const auto& [time, value] : values_) {
    ASSERT_EQ(value_at(time), value);
  }
}

TEST_F(RecentPastTest, TheRetentionLimitTakesOnlyItsOldestPart) {
  for (int number = 0; number < 30; ++number) {
    Client filler(primary(), tree_);
    for (int small = 0; small < 4000; ++small) {  // Enough for a chunk of their own.
      primary().order().append_commit(primary().order().assign_id());
    }
    for (int row = 0; row < 100; ++row) {
      filler.put_new(key_of(number * 100 + row, 1000), "");
    }
    filler.commit();
    set(std::to_string(number));
    tidy();
  }
  EXPECT_EQ(state_of([&] { value_at(values_.begin()->first); }), "55000");
  EXPECT_EQ(value_at(std::next(values_.begin(), 24)->first), "24");
}

TEST_F(RecentPastTest, APrimaryWithNoneRemovesItAndLetsTheFloorGo) {
  const std::uint64_t pages = allocated_pages();
  set("old");
  for (int small = 0; small < 50'000; ++small) {
    primary().order().append_commit(primary().order().assign_id());
  }
  set("new");
  tidy();
  EXPECT_GT(allocated_pages(), pages + 10);
  EXPECT_LT(raw(primary().floor()), 10);
  options_.history = {};
  restart_primary();
  tidy();
  EXPECT_LE(allocated_pages(), pages + 2);
  EXPECT_GT(raw(primary().floor()), 50'000);
  EXPECT_EQ(state_of([&] { value_at(moment()); }), "55000");
}

TEST_F(RecentPastTest, AChunkThatWasHalfStoredIsRecordedAgain) {
  tidy();
  set("first");
  for (int small = 0; small < 10'000; ++small) {
    primary().order().append_commit(primary().order().assign_id());
  }
  set("second");
  {
    int pieces = 0;
    const ScheduleHook fails("past.before_piece", [&] {
      if (++pieces == 3) {
        throw SqlError(sqlstate::kDiskFull, "no room");
      }
    });
    EXPECT_EQ(state_of([&] { tidy(); }), "53100");
  }
  for (const auto& [time, value] : values_) {
    EXPECT_EQ(value_at(time), value);
  }
}

TEST(PastChunk, GivesBackEveryKindOfEnding) {
  const std::vector<Ending> endings{
      {.id = TxnId{5}, .position = Lsn{100}, .commit_time = 1000, .clock = {1, 7}},
      {.id = TxnId{2}, .position = Lsn{120}},
      {.id = TxnId{3}, .position = Lsn{900}, .changed_schema = true, .commit_time = 1000},
      {.id = TxnId{4}, .position = Lsn{910}, .strands = true},
      {.id = TxnId{99}, .position = Lsn{920}, .skipped_from = TxnId{7}, .after_loss = 1ms},
      {.id = TxnId{1}, .position = Lsn{1ULL << 40}, .commit_time = 5000},
      {.id = TxnId{6}, .position = Lsn{1ULL << 41}}};
  PastChunk chunk(0, {}, {});
  for (const Ending& ending : endings) {
    chunk.add(ending);
  }
  Snapshot expected;
  std::size_t count = 0;
  chunk.replay([&](const Moment& before, const Ending& ending) {
    EXPECT_EQ(bytes_of(before.snapshot), bytes_of(expected));
    EXPECT_EQ(before.follows_loss, count == 5);
    EXPECT_EQ(encode_ending(ending), encode_ending(endings.at(count)));
    expected.advance(endings.at(count++));
  });
  EXPECT_EQ(count, endings.size());
}

}  // namespace
}  // namespace baton::txn
