// A log that has no files.
#include "log/log.h"
#include "log/log_helpers.h"

namespace baton::log {
namespace {

using namespace test;

class LogInMemory : public testing::Test {
 protected:
  static constexpr std::size_t kPayloadBytes = 10'000;

  LogInMemory() { pass_on(primary_.lead(Epoch{1}, Log::Replicas::kNone)); }

  static LogOptions in_memory(SimDisk& disk) {
    LogOptions options = small_log(disk);
    options.is_in_memory = true;
    return options;
  }
  Lsn pass_on(Lsn end) {
    primary_.wait_saved(end, kNever, kUninterrupted);
    std::string bytes;
    primary_.read_bytes(log_.appended(), end, 1 << 20, bytes);
    log_.append_bytes(log_.appended(), bytes, Log::Bytes::kSaved);
    return end;
  }
  Lsn add() { return pass_on(append_saved(primary_, random_bytes(random_, kPayloadBytes))); }

  std::mt19937_64 random_{1};
  SimDisk primary_disk_;
  SimDisk disk_;
  Log primary_{small_log(primary_disk_), kLogStart};
  Log log_{in_memory(disk_), kLogStart};
};

TEST_F(LogInMemory, HasTheNewestLogAndTellsAReaderThatTheRestIsGone) {
  Reader slow(log_, kLogStart);
  std::vector<Lsn> ends;
  for (int records = 0; records < 500; ++records) {
    log_.note_replayed(ends.emplace_back(add()));
    ASSERT_EQ(log_.saved(), ends.back());
    ASSERT_EQ(log_.durable(), ends.back());
  }
  const Lsn recent = *std::ranges::lower_bound(ends, log_.oldest());
  EXPECT_GT(log_.appended() - recent, (1 << 20) - 2 * kPayloadBytes);
  EXPECT_EQ(read_payloads(log_, recent), read_payloads(primary_, recent));
  EXPECT_EQ(log_.mark_at(ends[490]), primary_.mark_at(ends[490]));
  EXPECT_GT(log_.oldest_to_offer(), log_.oldest());
  EXPECT_THAT([&] { slow.next(log_.saved()); }, throws_state(sqlstate::kUndefinedFile));
  EXPECT_THAT(disk_.list("/log"), testing::Each(testing::StartsWith("control")));
}

TEST_F(LogInMemory, LetsGoOfNothingThatReplayNeeds) {
  while (log_.await_room(Clock::now())) {
    add();
  }
  std::vector<std::string> replayed;
  const std::jthread replay([&] {
    Reader reader(log_, kLogStart);
    while (replayed.size() < 400) {
      for (const Record& record : reader.next(log_.saved())) {
        replayed.emplace_back(record.payload);
        std::this_thread::sleep_for(std::chrono::microseconds(300));
        log_.note_replayed(record.end);
      }
    }
    log_.note_replayed(Lsn{UINT64_MAX});
  });
  for (int records = 0; records < 400; ++records) {
    add();
  }
}

TEST_F(LogInMemory, LetsGoOfNothingThatAListenerHasYetToRead) {
  const Lsn start = log_.appended();
  log_.note_listened(start);
  for (int records = 0; records < 500 && log_.await_room(Clock::now()); ++records) {
    log_.note_replayed(add());
  }
  EXPECT_LE(log_.oldest(), start);
  log_.note_listened(std::nullopt);
  EXPECT_TRUE(log_.await_room(Clock::now()));
}

TEST_F(LogInMemory, TakesNoLogThatMayBeUnsaved) {
  append_saved(primary_, "one");
  EXPECT_THAT([&] { replicate(primary_, log_); }, throws_state(sqlstate::kDataCorrupted));
}

}  // namespace
}  // namespace baton::log
