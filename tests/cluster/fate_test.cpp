#include "cluster/recovery/fate.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace baton::cluster {
namespace {

// A log of one-byte records, each of which differs from any other that was ever written.
struct ModelLog {
  static Lsn position(std::size_t records) { return log::kLogStart + records; }

  void append(std::mt19937_64& random, std::size_t count) {
    while (count-- > 0) {
      records.push_back(random() | 2);
    }
    history.end = position(records.size());
  }
  void begin_epoch(std::mt19937_64& random) {
    history.epochs.push_back({successor(history.last_epoch()), history.end, log::Nonce{random()}});
    append(random, 1);
  }
  ModelLog first(std::size_t count) const {
    return {{records.begin(), records.begin() + count}, history.before(position(count))};
  }
  // A record stands for all that came before it, as a running checksum does.
  log::Checksum checksum_at(Lsn at) const {
    const std::size_t count = at - log::kLogStart;
    const bool is_known = count >= oldest || count % spacing == 0;
    return log::Checksum{count > 0 && count <= records.size() && is_known ? records[count - 1] : 0};
  }

  std::vector<std::uint64_t> records;
  log::History history;
  std::size_t oldest = 0;   // The records before this one are recycled.
  std::size_t spacing = 1;  // Of the marks that outlive them.
};

enum class Fault : std::uint8_t { kNone, kPutBackWithMemory, kPutBack, kRecovered };

// A replica leaves with all that was saved, and is told to copy when it returns.
struct Return {
  Return(std::uint64_t seed, Fault fault) : random(seed) {
    for (std::size_t epochs = 1 + random() % 3; epochs > 0; --epochs) {
      own.begin_epoch(random);
      own.append(random, 1 + random() % 40);
    }
    own.append(random, own.history.has_only_epochs() ? 1 : 0);  // That goes by its length.
    other = own.first(fault == Fault::kNone ? own.records.size()
                                            : 1 + random() % (own.records.size() - 1));
    if (fault == Fault::kRecovered) {
      other.history.epochs.push_back({Epoch{9}, other.history.end, log::Nonce{random()}});
      other.history.losses.push_back({Epoch{9}, other.history.end});
    } else if (fault == Fault::kPutBack) {
      other.begin_epoch(random);
    }
    other.append(random, 1 + random() % 200);
    if (random() % 2 == 0) {
      other.begin_epoch(random);
    }
    for (ModelLog* each : {&own, &other}) {
      each->oldest = random() % (each->records.size() + 1);
    }
    own.spacing = 4;
    other.spacing = 4 << random() % 6;
  }

  DataFacts facts() {
    std::vector<log::Mark> marks;
    for (Lsn at = log::shared_prefix(own.history, other.history); at > log::kLogStart;
         at = Lsn{raw(at) - 1}) {
      marks.push_back({at, other.checksum_at(at)});
    }
    return {.own = {.history = own.history, .saved = own.history.end},
            .other = other.history,
            .comparison = compare_marks(marks, [&](Lsn at) { return own.checksum_at(at); }),
            .lacks_room = random() % 4 == 0,
            .copy = DataFacts::Copy{.oldest_log = ModelLog::position(own.oldest)}};
  }

  std::mt19937_64 random;
  ModelLog own;
  ModelLog other;
};

TEST(Fate, NoSavedRecordIsErasedThatThePrimaryLacks) {
  std::map<Fate, int> seen;
  for (std::uint64_t seed = 0; seed < 20'000; ++seed) {
    Return meeting(seed, static_cast<Fault>(1 + seed % 3));
    const Verdict verdict = fate_of(meeting.facts());
    ++seen[verdict.fate];
    const std::size_t common =
        std::ranges::mismatch(meeting.own.records, meeting.other.records).in1 -
        meeting.own.records.begin();
    ASSERT_NE(verdict.fate, Fate::kGiveWay) << seed;
    if (verdict.fate == Fate::kKeepLog) {
      ASSERT_GE(verdict.from, ModelLog::position(meeting.own.oldest)) << seed;
      ASSERT_EQ(verdict.tip.end, meeting.own.history.end) << seed;
    }
    ASSERT_LE(verdict.from, ModelLog::position(common)) << seed;
  }
  EXPECT_EQ(seen.size(), 4);
}

TEST(Fate, AReplicaThatIsOnlyBehindNeverCountsAsParted) {
  std::map<Fate, int> seen;
  for (std::uint64_t seed = 0; seed < 20'000; ++seed) {
    Return meeting(seed, Fault::kNone);
    const Verdict verdict = fate_of(meeting.facts());
    ++seen[verdict.fate];
    ASSERT_FALSE(verdict.has_parted) << seed;
    if (meeting.other.oldest <= meeting.own.records.size()) {
      ASSERT_EQ(verdict.fate, Fate::kGiveWay) << seed;
    }
  }
  EXPECT_EQ(seen.size(), 4);
}

TEST(Fate, APageServerKeepsTheOnlyCopyOfAShard) {
  Return meeting(1, Fault::kRecovered);
  DataFacts facts = meeting.facts();
  facts.copy.value().has_only_shards = true;
  EXPECT_EQ(fate_of(facts).fate, Fate::kKeepShards);
}

}  // namespace
}  // namespace baton::cluster
