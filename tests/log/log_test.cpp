#include "log/log.h"

#include <latch>

#include "base/bytes.h"
#include "base/schedule_point.h"
#include "log/file_format.h"
#include "log/log_helpers.h"
#include "runtime/scheduler.h"
#include "support/temp_dir.h"

namespace baton::log {
namespace {

using namespace test;
using testing::ElementsAre;

constexpr auto kAlone = Log::Replicas::kNone;

TEST(Log, RecordsSurviveReopeningOnARealDisk) {
  const TempDir dir;
  const LogOptions options{.dir = dir.path() / "log", .segment_bytes = 128 << 10};
  const std::vector<std::string> payloads{"", "one", std::string(kMaxPayloadBytes, 'x'), "two"};
  Lsn end{};
  {
    Log log(options, kLogStart);
    log.lead(Epoch{1}, kAlone);
    for (const std::string& payload : payloads) {
      end = append_saved(log, payload);
    }
    EXPECT_EQ(read_payloads(log), payloads);
  }
  Log log(options, kLogStart);
  EXPECT_EQ(log.appended(), end);
  EXPECT_EQ(log.durable(), end);
  EXPECT_EQ(log.last_epoch(), Epoch{1});
  EXPECT_EQ(read_payloads(log), payloads);
}

TEST(Log, WritesWhatNobodyWaitsFor) {
  SimDisk disk;
  Log log(small_log(disk), kLogStart);
  log.lead(Epoch{1}, kAlone);
  for (int round = 0; round < 20; ++round) {
    const Lsn position = log.append(RecordType::kFloor, "quiet");
    ASSERT_TRUE(eventually([&] { return log.saved() == position; }));
  }
}

TEST(Log, AReaderStopsAtItsLimit) {
  SimDisk disk;
  Log log(small_log(disk), kLogStart);
  const Lsn start = log.lead(Epoch{1}, kAlone);
  const Lsn first = append_saved(log, "first");
  const Lsn second = append_saved(log, "second");
  Reader reader(log, start);
  EXPECT_TRUE(reader.next(start).empty());
  ASSERT_EQ(reader.next(first + 3).size(), 1U);
  EXPECT_TRUE(reader.next(first + 3).empty());
  EXPECT_EQ(reader.next(second).front().end, second);
}

// Far more than the ring holds, so appenders wait for room and the reader falls back to the disk.
TEST(Log, ThreadsAndFibersAppendBesideAReader) {
  constexpr int kAppenders = 12;
  constexpr int kEach = 2000;
  SimDisk disk;
  Log log(small_log(disk), kLogStart);
  const Lsn start = log.lead(Epoch{1}, kAlone);
  std::latch finished(kAppenders);
  const auto append_all = [&](int appender) {
    for (int count = 0; count < kEach; ++count) {
      std::string payload;
      ByteWriter(payload).fixed(appender).fixed(count).bytes(std::string(count % 700, 'p'));
      const Lsn position = log.append(RecordType::kWrite, payload);
      EXPECT_TRUE(count % 500 != 0 || log.wait_saved(position, kNever, kUninterrupted));
    }
    finished.count_down();
  };
  runtime::Scheduler scheduler(2);
  std::vector<std::jthread> threads;
  for (int appender = 0; appender < kAppenders; appender += 2) {
    threads.emplace_back(append_all, appender);
    scheduler.spawn([&, appender] { append_all(appender + 1); });
  }

  std::vector<int> counts(kAppenders);
  Reader reader(log, start);
  for (int seen = 0; seen < kAppenders * kEach; std::this_thread::yield()) {
    for (const Record& record : reader.next(log.appended())) {
      ByteReader in(record.payload);
      const int expected = counts.at(in.fixed<int>())++;
      EXPECT_EQ(in.fixed<int>(), expected);
      EXPECT_EQ(in.rest(), std::string(expected % 700, 'p'));
      ++seen;
    }
  }
  finished.wait();
  EXPECT_EQ(read_payloads(log).size(), std::size_t{kAppenders} * kEach);
}

TEST(Log, NothingPassesARecordThatIsStillBeingCopied) {
  SimDisk disk;
  Log log(small_log(disk), kLogStart);
  const Lsn start = log.lead(Epoch{1}, kAlone);
  log.flush();
  std::latch reserved(1);
  std::latch resume(1);
  std::atomic<bool> first = true;
  const ScheduleHook hook("log.append.reserved", [&] {
    if (first.exchange(false)) {
      reserved.count_down();
      resume.wait();
    }
  });
  const std::jthread slow([&] { log.append(RecordType::kWrite, "slow"); });
  reserved.wait();
  const Lsn end = log.append(RecordType::kWrite, "quick");

  std::string bytes;
  EXPECT_FALSE(log.wait_durable(end, after(std::chrono::milliseconds(20))));
  EXPECT_EQ(log.durable(), start);
  EXPECT_EQ(log.read_bytes(start, end, 1 << 20, bytes), 0U);
  resume.count_down();
  EXPECT_TRUE(log.wait_durable(end, kNever));
  EXPECT_THAT(read_payloads(log), ElementsAre("slow", "quick"));
}

TEST(Log, KeepsOldLogOnlyForRecoveryHoldsAndAbsentReplicas) {
  SimDisk disk;
  LogOptions options = small_log(disk);
  options.keep_bytes = 200 << 10;
  Log log(options, kLogStart);
  log.lead(Epoch{1}, kAlone);
  std::vector<Lsn> positions;
  positions.reserve(400);
  for (int count = 0; count < 400; ++count) {
    positions.push_back(append_saved(log, std::string(10'000, 'x')));
  }
  const auto settles_just_before = [&](Lsn position) {
    return eventually([&] { return log.oldest() + options.segment_bytes >= position; }) &&
           log.oldest() <= position;
  };

  std::optional<Hold> hold = log.hold(positions[100]);
  log.release_before(positions[50]);
  EXPECT_TRUE(settles_just_before(positions[50]));
  log.release_before(positions.back());
  EXPECT_TRUE(settles_just_before(positions[100]));
  EXPECT_EQ(read_payloads(log, positions[100]).size(), 299U);
  EXPECT_FALSE(log.hold(positions[50]));
  EXPECT_THAT([&] { Reader(log, positions[50]); }, throws_state(sqlstate::kUndefinedFile));

  hold.reset();
  EXPECT_TRUE(settles_just_before(Lsn{raw(positions.back()) - options.keep_bytes}));
  EXPECT_TRUE(eventually([&] { return disk.bytes_in("/log") < 20 * options.segment_bytes; }));
  EXPECT_THAT(log.history().epochs,
              ElementsAre(testing::FieldsAre(Epoch{1}, kLogStart, testing::Ne(Nonce{}))));
}

TEST(Log, NeitherAHoldNorRecoveryMakesItGrowWithoutLimit) {
  SimDisk disk;
  LogOptions options = small_log(disk);
  options.limits = {.recovery_bytes = 1 << 20, .held_bytes = 1 << 20};
  Log log(options, kLogStart);
  const Lsn start = log.lead(Epoch{1}, kAlone);
  Reader stalled(log, start);
  const Lsn slot = append_saved(log, std::string(100'000, 'x'));
  log.keep_for_consumers(slot);
  for (int count = 0; count < 30; ++count) {
    append_saved(log, std::string(100'000, 'x'));
  }
  EXPECT_TRUE(eventually([&] { return log.is_overgrown(); }));
  log.release_before(log.saved());
  EXPECT_TRUE(eventually([&] { return !log.is_overgrown() && log.oldest() == slot; }));
  EXPECT_THAT([&] { stalled.next(log.saved()); }, throws_state(sqlstate::kUndefinedFile));
}

TEST(Log, NumbersJumpOverEachLossOnEveryNodeAndAfterARestart) {
  SimDisk disk;
  std::vector<Lsn> kept;
  std::vector<Lsn> lost;
  for (const Epoch epoch : {Epoch{1}, Epoch{2}, Epoch{3}}) {
    Log log(small_log(disk), kLogStart);
    log.lead(epoch, kAlone, epoch == Epoch{1} ? Log::Past::kWhole : Log::Past::kInDoubt);
    kept.push_back(log.numbering().number_of(append_saved(log, "kept")));
    lost.push_back(kept.back() + 20);
  }
  lost.pop_back();
  Log log(small_log(disk), kLogStart);
  SimDisk other_disk;
  Log follower(small_log(other_disk), kLogStart);
  replicate(log, follower);
  for (const Numbering* numbering : {&log.numbering(), &follower.numbering()}) {
    EXPECT_EQ(numbering->position_of(kept.back()), log.appended());
    for (const Lsn number : kept) {
      EXPECT_EQ(numbering->number_of(numbering->position_of(number)), number);
    }
    for (const Lsn number : lost) {
      EXPECT_THAT([&] { numbering->position_of(number); },
                  throws_state(sqlstate::kObjectNotInPrerequisiteState));
    }
  }
}

class SavedLog : public testing::Test {
 protected:
  SavedLog() {
    Log log(small_log(disk), kLogStart);
    log.lead(Epoch{1}, kAlone);
    for (int count = 0; count < 30; ++count) {
      append_saved(log, std::string(5000, 'x'));
    }
  }
  void open() { const Log log(small_log(disk), kLogStart); }

  SimDisk disk;
  const std::string second_segment = "/log/" + numbered_name(64 << 10);
};

TEST_F(SavedLog, DamageIsAnErrorAndNotAnEarlyEnd) {
  disk.tamper(second_segment, [](std::string& bytes) { bytes[9000] ^= 1; });
  EXPECT_THAT([&] { open(); }, throws_state(sqlstate::kDataCorrupted));
}

TEST_F(SavedLog, AMissingSegmentIsAnError) {
  disk.remove(second_segment);
  EXPECT_THAT([&] { open(); }, throws_state(sqlstate::kDataCorrupted));
}

TEST_F(SavedLog, AMissingControlFileIsAnError) {
  disk.remove("/log/control");
  EXPECT_THAT([&] { open(); }, throws_state(sqlstate::kDataCorrupted));
}

TEST_F(SavedLog, AReaderReportsDamageThatComesAfterOpening) {
  int reports = 0;
  LogOptions options = small_log(disk);
  options.on_damage = [&](Lsn, const History&) {
    ++reports;
    return std::string();
  };
  Log log(options, kLogStart);
  disk.tamper(second_segment, [](std::string& bytes) { bytes[9000] ^= 1; });
  EXPECT_THAT([&] { read_payloads(log); }, throws_state(sqlstate::kDataCorrupted));
  EXPECT_EQ(reports, 1);
}

TEST_F(SavedLog, ANewerFormatIsRefused) {
  for (const std::string& file : {second_segment, std::string("/log/control")}) {
    change_version(disk, file, +1);
    EXPECT_THAT([&] { open(); }, throws_state(sqlstate::kFeatureNotSupported));
    change_version(disk, file, -1);
  }
  EXPECT_NO_THROW(open());
}

TEST_F(SavedLog, NoBitOfAnEnvelopeKeepsItShut) {
  for (const std::string& file : {second_segment, std::string("/log/control")}) {
    for (std::size_t byte = 0; byte < 32; ++byte) {
      const std::unique_ptr<SimDisk> copy = disk.after_power_cut(0);
      copy->tamper(file, [&](std::string& bytes) { bytes[byte] ^= 1; });
      Log log(small_log(*copy), kLogStart);
      EXPECT_EQ(read_payloads(log).size(), 30U) << file << " " << byte;
      EXPECT_THAT(log.check(kLogStart), testing::IsEmpty()) << "opening mends it";
    }
  }
}

TEST_F(SavedLog, ACheckReadsFromTheDiskWhatAStartWould) {
  Log log(small_log(disk), kLogStart);
  disk.tamper(second_segment, [](std::string& bytes) { bytes[9000] ^= 1; });
  disk.tamper("/log/control", [](std::string& bytes) { bytes[io::kBlockBytes + 25] ^= 1; });
  EXPECT_THAT(log.check(kLogStart), testing::ElementsAre(testing::HasSubstr("control file"),
                                                         testing::HasSubstr("log is damaged")));
  EXPECT_THAT(log.check(log.saved()), testing::IsEmpty());
}

TEST(LogDeathTest, AFailedWriteStopsTheNode) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto commit_on_a_failing_disk = [] {
    SimDisk disk;
    Log log(small_log(disk), kLogStart);
    log.lead(Epoch{1}, kAlone);
    disk.fail_writes();
    append_saved(log, "never acknowledged");
  };
  EXPECT_DEATH(commit_on_a_failing_disk(), "");
}

}  // namespace
}  // namespace baton::log
