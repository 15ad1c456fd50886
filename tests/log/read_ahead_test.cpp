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

}  // namespace
}  // namespace baton::log
