#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <chrono>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "log/file_format.h"
#include "log/log.h"
#include "support/sim_disk.h"

namespace baton::test {

inline constexpr auto kUninterrupted = runtime::Interruptible::kNo;

inline log::LogOptions small_log(SimDisk& disk) {
  return {.dir = "/log", .buffer_bytes = 1 << 20, .segment_bytes = 64 << 10, .disk = &disk};
}

inline std::string random_bytes(std::mt19937_64& random, std::size_t count) {
  std::string bytes(count, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
  return bytes;
}

inline Lsn append_saved(log::Log& log, std::string_view payload) {
  const Lsn position = log.append(log::RecordType::kWrite, payload);
  EXPECT_TRUE(log.wait_saved(position, kNever, kUninterrupted));
  return position;
}

// The payloads from `from` to the log's end, without epoch records.
inline std::vector<std::string> read_payloads(log::Log& log, Lsn from = log::kLogStart) {
  std::vector<std::string> payloads;
  log::Reader reader(log, from);
  for (std::span<const log::Record> records; !(records = reader.next(log.appended())).empty();) {
    for (const log::Record& record : records) {
      if (record.type != log::RecordType::kEpoch) {
        payloads.emplace_back(record.payload);
      }
    }
  }
  return payloads;
}

// Sends `to` what it lacks of `from`, in pieces of `piece_bytes`.
inline void replicate(log::Log& from, log::Log& to, std::size_t piece_bytes = 1 << 20) {
  const Lsn start = to.appended();
  std::string bytes;
  while (from.read_bytes(start + bytes.size(), from.appended(), 1 << 20, bytes) > 0) {
  }
  for (std::size_t done = 0; done < bytes.size(); done += piece_bytes) {
    to.append_bytes(start + done, std::string_view(bytes).substr(done, piece_bytes));
  }
}

// Rewrites a file's first envelope, as another release would have written it.
inline void change_version(SimDisk& disk, const std::string& file, int by) {
  std::string bytes;
  disk.tamper(file, [&](const std::string& found) { bytes = found; });
  const log::FileFormat other{std::string_view(bytes).substr(0, 8),
                              load<std::uint32_t>(&bytes[8]) + by};
  SimDisk scratch;  // A test may be counting the writes to its own.
  scratch.create_folder("/scratch");
  const auto opened = scratch.open("/scratch/file", io::Disk::Create::kIfMissing);
  other.write(*opened, bytes.substr(24, load<std::uint32_t>(&bytes[12])));
  opened->sync();
  scratch.tamper("/scratch/file", [&](const std::string& found) { bytes = found; });
  disk.tamper(file, [&](std::string& found) { found.replace(0, bytes.size(), bytes); });
}

// For what a background thread does in its own time. The limit only ends a test that would hang.
template <typename Condition>
bool eventually(Condition condition) {
  const Deadline deadline = after(std::chrono::seconds(60));
  while (!condition()) {
    if (Clock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

inline auto throws_state(SqlState state) {
  return testing::Throws<SqlError>(testing::Field(&SqlError::state, state));
}

}  // namespace baton::test
