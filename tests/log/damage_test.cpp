// Log that goes bad after it was synced: it is never taken for the log's end, or passed on.
#include <future>

#include "base/schedule_point.h"
#include "log/file_format.h"
#include "log/frame.h"
#include "log/log_helpers.h"
#include "log/tail.h"

namespace baton::log {
namespace {

using namespace test;

constexpr std::size_t kSegmentBytes = 64 << 10;

std::string segment_with(Lsn position) {
  return "/log/" + numbered_name(raw(position) / kSegmentBytes * kSegmentBytes);
}

void flip(SimDisk& disk, Lsn position) {
  disk.tamper(segment_with(position), [&](std::string& bytes) {
    bytes[io::kBlockBytes + raw(position) % kSegmentBytes] ^= 1;
  });
}

// No replica acknowledges, so the control file notes no saved position.
class UnnotedLog : public testing::Test {
 protected:
  UnnotedLog() { primary->lead(Epoch{1}, Log::Replicas::kSynchronous); }

  // Returns the last byte of the first record.
  Lsn write(int records, std::size_t bytes_each = 3000) {
    const Lsn first = primary->append(RecordType::kWrite, random_bytes(random, bytes_each));
    for (int count = 1; count < records; ++count) {
      primary->append(RecordType::kWrite, random_bytes(random, bytes_each));
    }
    end = primary->flush();
    return Lsn{raw(first) - 1};
  }
  Lsn reopen() {
    primary.reset();
    return Log(small_log(disk), kLogStart).appended();
  }

  std::mt19937_64 random{1};
  SimDisk disk;
  std::optional<Log> primary{std::in_place, small_log(disk), kLogStart};
  Lsn end{};
};

TEST_F(UnnotedLog, DamageBeforeTheLastWriteIsRefusedAndErasesNothing) {
  for (const int later_records : {1, 100, 2500}) {
    const Lsn victim = write(1);
    write(later_records);
    primary.reset();
    flip(disk, victim);
    EXPECT_THAT([&] { reopen(); }, throws_state(sqlstate::kDataCorrupted)) << later_records;
    flip(disk, victim);
    EXPECT_EQ(reopen(), end);
    primary.emplace(small_log(disk), kLogStart);
    primary->lead(successor(primary->last_epoch()), Log::Replicas::kSynchronous);
  }
}

TEST_F(UnnotedLog, DamageInTheLastWriteIsRefusedOnceTheLogHasBeenIdle) {
  const Lsn victim = write(1, 100);
  flip(disk, victim);
  const auto is_refused = [&] {
    std::unique_ptr<SimDisk> copy = disk.after_power_cut(random());
    flip(*copy, Lsn{raw(victim) - 1});  // The idle write may have undone the first.
    return testing::Matches(throws_state(sqlstate::kDataCorrupted))(
        [&] { Log(small_log(*copy), kLogStart); });
  };
  EXPECT_TRUE(eventually(is_refused));
}

TEST_F(UnnotedLog, RecordsFarBeyondAGapProveDamageWithoutASeal) {
  const Lsn victim = write(1000);
  primary.reset();
  Segments segments(disk, "/log", kSegmentBytes);
  erase(segments, end, end + kSealReachBytes);
  flip(disk, victim);
  EXPECT_THAT([&] { reopen(); }, throws_state(sqlstate::kDataCorrupted));
}

TEST_F(UnnotedLog, ALongHoleIsNotItsEnd) {
  const Lsn first = write(2000);
  write(1);
  primary.reset();
  for (Lsn lost = first + kSegmentBytes; lost + 2 * kSegmentBytes < end;
       lost = lost + kSegmentBytes) {
    disk.remove(segment_with(lost));
  }
  EXPECT_THAT([&] { reopen(); }, throws_state(sqlstate::kDataCorrupted));
}

TEST_F(UnnotedLog, AShortOrMissingLastFileIsNotItsEnd) {
  write(30);
  const Lsn last = write(3);
  primary.reset();
  const std::string file = segment_with(end);
  ASSERT_EQ(segment_with(last), file);
  for (const std::size_t left : {io::kBlockBytes + raw(last) % kSegmentBytes, std::size_t{0}}) {
    const std::unique_ptr<SimDisk> copy = disk.after_power_cut(0);
    left == 0 ? copy->remove(file)
              : copy->tamper(file, [&](std::string& bytes) { bytes.resize(left); });
    EXPECT_THAT([&] { Log(small_log(*copy), kLogStart); }, throws_state(sqlstate::kDataCorrupted))
        << left;
  }
}

TEST_F(UnnotedLog, AFileThatIsCutAfterTheSealHasLostNothing) {
  write(1, 100);
  primary.reset();
  disk.tamper(segment_with(end), [](std::string& bytes) { bytes.resize(3 * io::kBlockBytes); });
  EXPECT_EQ(reopen(), end);
  EXPECT_EQ(reopen(), end);
}

// The power fails as the last write ends, before the writer is idle and seals the log again.
TEST(LastWrite, AFlippedBitAnywhereInItIsMended) {
  for (const int records : {1, 400}) {
    std::mt19937_64 random(records);
    SimDisk disk;
    std::unique_ptr<SimDisk> crashed;
    std::vector<std::string> payloads(records);
    LogOptions options = small_log(disk);
    options.buffer_bytes = 4 << 20;
    Log log(options, kLogStart);
    const Lsn start = log.lead(Epoch{1}, Log::Replicas::kSynchronous);
    log.flush();
    {
      std::promise<void> appended;
      const ScheduleHook waits("log.before_batch",
                               [all = appended.get_future().share()] { all.wait(); });
      const ScheduleHook crashes("log.after_write", [&] { crashed = disk.after_power_cut(0); });
      for (std::string& payload : payloads) {
        log.append(RecordType::kWrite, payload = random_bytes(random, 3000));
      }
      appended.set_value();
      log.flush();
    }
    for (int round = 0; round < 20; ++round) {
      const std::unique_ptr<SimDisk> copy = crashed->after_power_cut(0);
      flip(*copy, round == 0 ? start : start + random() % (log.appended() - start));
      try {
        Log reopened(small_log(*copy), kLogStart);
        ASSERT_TRUE(read_payloads(reopened) == payloads) << records << " " << round;
      } catch (const SqlError&) {
        ASSERT_GT(records, 1) << "only records far beyond the gap could prove it damage";
      }
    }
  }
}

TEST_F(UnnotedLog, ABlockThatCannotBeReadIsDamageEvenIfItIsTheLast) {
  const Lsn first = write(100);
  primary.reset();
  for (const Lsn victim : {first, end}) {
    disk.set_unreadable(segment_with(victim), io::kBlockBytes + raw(victim) % kSegmentBytes);
    LogOptions options = small_log(disk);
    bool reported = false;
    options.on_damage = [&](Lsn, const History&) {
      reported = true;
      return std::string();
    };
    EXPECT_THAT([&] { Log(options, kLogStart); }, throws_state(sqlstate::kDataCorrupted));
    EXPECT_TRUE(reported);
    disk.set_unreadable(segment_with(victim), std::nullopt);
  }
  EXPECT_EQ(reopen(), end);
}

// Two nodes with the same 3 MB of saved log, of which the first is no longer in memory.
class TwoCopies : public testing::Test {
 protected:
  TwoCopies() {
    good.lead(Epoch{1}, Log::Replicas::kNone);
    for (int count = 0; count < 1000; ++count) {
      good.append(RecordType::kWrite, random_bytes(random, 3000));
    }
    good.flush();
    open();
    replicate(good, *bad);
    bad->follow_saved(good.saved());
    bad->flush();
  }

  void open() {
    LogOptions options = small_log(bad_disk);
    options.on_damage = [this](Lsn from, const History& history) {
      ++reports;
      return has_peer ? good.lend(from, history) : "";
    };
    bad.emplace(options, kLogStart);
  }
  std::vector<std::string> passed_on() {
    SimDisk disk;
    Log follower(small_log(disk), kLogStart);
    replicate(*bad, follower);
    return read_payloads(follower);
  }

  std::mt19937_64 random{1};
  SimDisk good_disk;
  SimDisk bad_disk;
  Log good{small_log(good_disk), kLogStart};
  std::optional<Log> bad;
  const Lsn victim{100'000};
  bool has_peer = true;
  int reports = 0;
};

TEST_F(TwoCopies, DamageIsNeverPassedOnAndNoLaterReaderStartsBeforeIt) {
  has_peer = false;
  flip(bad_disk, victim);
  std::string bytes;
  EXPECT_LT(kLogStart + bad->read_bytes(kLogStart, bad->saved(), 1 << 20, bytes), victim);
  EXPECT_THAT([&] { bad->read_bytes(kLogStart + bytes.size(), bad->saved(), 1 << 20, bytes); },
              throws_state(sqlstate::kDataCorrupted));
  EXPECT_EQ(reports, 1);
  EXPECT_FALSE(bad->hold(kLogStart));
  EXPECT_EQ(bad->lend(kLogStart, good.history()), "");
}

TEST_F(TwoCopies, ASenderAndAReaderMendItOnTheDisk) {
  flip(bad_disk, victim);
  EXPECT_TRUE(passed_on() == read_payloads(good));
  bad_disk.remove(segment_with(victim + (1 << 20)));
  bad_disk.tamper(segment_with(victim), [](std::string& bytes) { bytes.resize(100); });
  EXPECT_TRUE(read_payloads(*bad) == read_payloads(good));
  has_peer = false;
  open();
  EXPECT_TRUE(read_payloads(*bad) == read_payloads(good));
}

TEST_F(TwoCopies, OpeningMendsIt) {
  bad.reset();
  flip(bad_disk, victim);
  flip(bad_disk, Lsn{raw(good.saved()) - 1});
  open();
  EXPECT_EQ(reports, 2);
  EXPECT_TRUE(read_payloads(*bad) == read_payloads(good));
}

TEST_F(TwoCopies, ALenderThatHasTheSameDamageLearnsOfIt) {
  flip(bad_disk, victim);
  const Lsn damaged_record = kLogStart + bad->lend(kLogStart, good.history()).size();
  EXPECT_EQ(bad->lend(good.saved(), good.history()), "");
  EXPECT_FALSE(bad->has_failed_to_lend());
  EXPECT_EQ(bad->lend(damaged_record, good.history()), "");
  EXPECT_TRUE(bad->has_failed_to_lend());
  EXPECT_EQ(reports, 0) << "it asked a peer in turn";
}

TEST_F(TwoCopies, NothingIsLentFromAnotherHistory) {
  History other = good.history();
  other.epochs.front().epoch = Epoch{2};
  EXPECT_EQ(good.lend(kLogStart, other), "");
}

}  // namespace
}  // namespace baton::log
