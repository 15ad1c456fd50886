#include "log/read_ahead.h"

#include "log/log_helpers.h"

namespace baton::log {
namespace {

using namespace test;

// Records of every size up to the longest, so that some cross each kind of boundary.
TEST(ReadAhead, ALongLogIsFoundAndReadWhole) {
  SimDisk disk;
  LogOptions options = small_log(disk);
  options.segment_bytes = 1 << 20;
  std::mt19937_64 random(1);
  std::vector<std::string> payloads;
  Lsn end{};
  {
    Log log(options, kLogStart);
    log.lead(Epoch{1}, Log::Replicas::kNone);
    while (raw(end) < 2 * ReadAhead::kLeastBytes) {
      const std::size_t bytes = kMaxPayloadBytes >> random() % 4 * 3;
      payloads.emplace_back(bytes, static_cast<char>(payloads.size()));
      end = append_saved(log, payloads.back());
    }
  }
  Log log(options, kLogStart);
  EXPECT_EQ(log.appended(), end);
  EXPECT_TRUE(read_payloads(log) == payloads);

  Reader reader(log, kLogStart);
  const Lsn limit = kLogStart + (3 << 20);
  for (auto records = reader.next(limit); !records.empty(); records = reader.next(limit)) {
    ASSERT_LE(records.back().end, limit);
  }
}

// Damage that comes after opening shows which reader goes to the disk.
TEST(ReadAhead, WhatOpeningHasCheckedIsKeptForTheFirstReaderAlone) {
  for (const std::size_t kept : {5 << 20, 100 << 20}) {
    SimDisk disk;
    LogOptions options = small_log(disk);
    options.segment_bytes = 1 << 20;
    options.kept_for_replay_bytes = kept;
    std::vector<std::string> payloads;
    {
      Log log(options, kLogStart);
      log.lead(Epoch{1}, Log::Replicas::kNone);
      while (raw(log.appended()) < 2 * ReadAhead::kLeastBytes) {
        append_saved(log, payloads.emplace_back(99'999, static_cast<char>(payloads.size())));
      }
    }
    Log log(options, kLogStart);
    disk.tamper("/log/" + numbered_name(3 << 20), [](std::string& bytes) { bytes[50'000] ^= 1; });
    EXPECT_TRUE(read_payloads(log) == payloads);
    EXPECT_THAT([&] { read_payloads(log); }, throws_state(sqlstate::kDataCorrupted));
  }
}

}  // namespace
}  // namespace baton::log
