// Serializable writers: the sets of keys, the memory of recent commits, and the races of a commit.
#include <random>
#include <set>

#include "txn/harness.h"
#include "txn/read_set.h"
#include "txn/recent_writes.h"

namespace baton::txn {
namespace {

constexpr TreeId kSomeTree{100};
using Found = RecentWrites::Watch::Found;

bool overlap(const ReadSet& reads, std::string_view written) {
  for (PackedSpans each(written); each.advance();) {
    if (reads.overlaps(each)) {
      return true;
    }
  }
  return false;
}

// With room the answer is exact. Without, it may only err towards a conflict.
TEST(KeySets, FindEveryKeyThatWasBothReadAndWritten) {
  using Keys = std::set<std::pair<int, std::uint64_t>>;
  std::mt19937_64 random(1);
  int conflicts = 0;
  for (int round = 0; round < 400; ++round) {
    const bool has_room = round % 2 == 0;
    LockBudget budget(has_room ? 1 << 30 : 0);
    const auto add_some = [&](Keys& keys, bool may_exclude, auto add) {
      for (std::uint64_t count = random() % 300; count-- > 0;) {
        const int tree = static_cast<int>(random() % 5);
        const std::uint64_t first = random() % 100'000;
        const std::uint64_t last = first + (random() % 4 == 0 ? random() % 20 : 0);
        const bool excludes = may_exclude && last != first && random() % 2 == 0;
        using enum KeySpan::End;
        add(KeySpan{TreeId{raw(kSomeTree) + tree}, key_of(first), key_of(last),
                    last == first ? kOneKey : (excludes ? kExcluded : kIncluded)});
        for (std::uint64_t key = first; key + (excludes ? 1 : 0) <= last; ++key) {
          keys.emplace(tree, key);
        }
      }
    };
    Keys read;
    Keys written;
    ReadSet reads(budget);
    ReadSet later_reads(budget);
    WriteSet writes(budget);
    add_some(read, true, [&](const KeySpan& span) { reads.add(span); });
    add_some(read, true, [&](const KeySpan& span) { later_reads.add(span); });
    reads.take(later_reads);
    add_some(written, false, [&](const KeySpan& span) { writes.add(span); });
    const bool conflict =
        std::ranges::any_of(written, [&](auto key) { return read.contains(key); });
    const std::string_view packed = writes.pack();
    ASSERT_TRUE(has_room ? overlap(reads, packed) == conflict : overlap(reads, packed) >= conflict);
    ASSERT_TRUE(has_room || (packed.size() < 2 * KeyAllowance::kFreeBytes && budget.used() == 0));
    conflicts += conflict ? 1 : 0;
  }
  EXPECT_GT(conflicts, 100);
  EXPECT_LT(conflicts, 300);
}

TEST(RecentWrites, AWatchThatIsLeftBehindLearnsSo) {
  RecentWrites writes(100 << 10);
  RecentWrites::Watch slow;
  RecentWrites::Watch quick;
  writes.start(slow, Lsn{1}, Lsn{1});
  writes.start(quick, Lsn{1}, Lsn{1});
  int seen = 0;
  const auto count = [&](std::string_view /*keys*/) { return ++seen < 0; };
  for (std::uint64_t position = 2; position < 1002; ++position) {
    writes.add(Lsn{position}, std::string(1000, 'k'));
    ASSERT_EQ(quick.pass(count), Found::kNothing);
  }
  EXPECT_EQ(seen, 1000);
  EXPECT_EQ(slow.look(count), Found::kForgotten);
  writes.start(slow, Lsn{500}, Lsn{1001});
  EXPECT_EQ(slow.look(count), Found::kForgotten);
}

TEST(RecentWrites, NothingIsKnownOfTheTimeWhenNobodyWatched) {
  RecentWrites writes(100 << 10);
  RecentWrites::Watch watch;
  const auto any = [](std::string_view /*keys*/) { return true; };
  writes.start(watch, Lsn{1}, Lsn{1});
  watch.end();
  writes.add(Lsn{2}, "keys");
  writes.start(watch, Lsn{1}, Lsn{2});
  EXPECT_EQ(watch.look(any), Found::kForgotten);
  writes.start(watch, Lsn{2}, Lsn{2});
  EXPECT_EQ(watch.look(any), Found::kNothing);
}

class SerializableTest : public StoreTest {
 protected:
  struct Writer : Client {
    explicit Writer(SerializableTest& test)
        : Client(test.primary(), test.tree_, Isolation::kRepeatableRead) {
      validate_reads(true);
    }
  };

  void SetUp() override {
    start();
    fill(0, 4);
  }
  void set(const std::string& key, std::string_view value) {
    Client client(primary(), tree_);
    client.set(key, value);
    client.commit();
  }

  const std::string a_ = key_of(0);
  const std::string b_ = key_of(1);
};

TEST_F(SerializableTest, ACommitThatComesJustAfterTheCheckIsFound) {
  Gate checked("validator.prepared");
  auto outcome = in_background([&] {
    Writer writer(*this);
    writer.set(b_, *writer.get(a_));
    return state_of([&] { writer.commit(); });
  });
  checked.wait_until_reached();
  set(a_, "late");
  checked.resume();
  EXPECT_EQ(outcome.get(), "40001");
  EXPECT_EQ(Client(primary(), tree_).get(b_), "1");
}

TEST_F(SerializableTest, ACommitThatComesDuringAMoveIsStillCheckedLater) {
  Gate moving("validator.before_move");
  auto outcome = in_background([&] {
    Writer writer(*this);
    writer.get(key_of(2));
    set(key_of(3), "reason to move");
    writer.catch_up(Intent::kWrite);
    writer.set(b_, *writer.get(a_));
    return state_of([&] { writer.commit(); });
  });
  moving.wait_until_reached();
  set(a_, "late");
  moving.resume();
  EXPECT_EQ(outcome.get(), "40001");
}

TEST_F(SerializableTest, AWriterThatOutlastsWhatIsRememberedFails) {
  Writer reader(*this);
  Writer blind(*this);
  reader.set(b_, *reader.get(a_));
  blind.put_new("new", "");
  for (std::uint64_t first = 10; first < 2000; first += 50) {
    fill(first, first + 50, 1000);
  }
  EXPECT_EQ(state_of([&] { reader.commit(); }), "40001");
  EXPECT_EQ(state_of([&] { blind.commit(); }), "none");
}

TEST_F(SerializableTest, AConflictWithAnUnsavedCommitIsFoundButNotToldYet) {
  restart_primary(Saving::kByHand);
  Writer writer(*this);
  writer.set(b_, *writer.get(a_));
  Gate appended("commit.appended");
  auto other = in_background([&] { set(a_, "unsaved"); });
  appended.wait_until_reached();
  appended.resume();
  EXPECT_EQ(Writer(*this).get(a_), "unsaved");
  EXPECT_EQ(state_of([&] { writer.require_current_reads(); }), "40001");
  EXPECT_FALSE(writer.is_saved(Reveals::kContents));
  save();
  other.get();
  EXPECT_TRUE(writer.is_saved(Reveals::kContents));
}

TEST_F(SerializableTest, AnEntryOfAnOwnRowOutwaitsAChoreDespiteALockTimeout) {
  Client chore(primary(), tree_);
  chore.put_new("side", "copied");
  Gate waiting("row.before_wait");
  auto outcome = in_background([&] {
    Writer writer(*this);
    writer.set_lock_timeout(Duration(1));
    const Entry entry{"side", "written"};
    return state_of([&] {
      writer.put_for_rows(writer.begin_statement(Intent::kWrite), tree_, {&entry, 1},
                          Expect::kNone);
      writer.commit();
    });
  });
  waiting.wait_until_reached();
  waiting.resume();
  EXPECT_EQ(outcome.wait_for(std::chrono::milliseconds(100)), std::future_status::timeout);
  chore.commit();
  EXPECT_EQ(outcome.get(), "none");
  EXPECT_EQ(Client(primary(), tree_).get("side"), "written");
}

TEST_F(SerializableTest, AFirstSnapshotThatFailsLeavesNone) {
  Writer writer(*this);
  const Savepoint start = writer.savepoint();
  std::string unused;
  writer.newest_view().of(tree_).read(a_, unused);
  writer.rollback_to(start, Rollback::kUser);
  set(a_, "changed");
  EXPECT_EQ(state_of([&] { writer.get(b_); }), "40001");
  EXPECT_FALSE(writer.has_snapshot());
}

// Each adds the key that the count of rows gives, in a range of its own. No lock orders them.
TEST_F(SerializableTest, ThreadsThatCountAndInsertNeverSeeTheSameCount) {
  constexpr int kThreads = 4;
  constexpr int kCommitsEach = 100;
  std::vector<std::future<void>> threads;
  threads.reserve(kThreads);
  for (int thread = 0; thread < kThreads; ++thread) {
    threads.push_back(in_background([&, thread] {
      for (int commits = 0; commits < kCommitsEach;) {
        Writer writer(*this);
        const std::string count = std::to_string(writer.rows().size());
        writer.put_new(fmt::format("x{}.{}", thread, commits), count);
        commits += state_of([&] { writer.commit(); }) == "none" ? 1 : 0;
      }
    }));
  }
  threads.clear();
  std::set<std::string> counts;
  for (const auto& [key, count] : Client(primary(), tree_).rows()) {
    counts.insert(count);
  }
  EXPECT_EQ(counts.size(), 4 + kThreads * kCommitsEach);
}

}  // namespace
}  // namespace baton::txn
