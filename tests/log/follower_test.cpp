#include <latch>

#include "base/schedule_point.h"
#include "log/log_helpers.h"

namespace baton::log {
namespace {

using namespace test;
using testing::ElementsAre;

class Pair : public testing::Test {
 protected:
  Pair() { epoch_record = primary.lead(Epoch{1}, Log::Replicas::kSynchronous); }

  SimDisk primary_disk;
  SimDisk follower_disk;
  Log primary{small_log(primary_disk), kLogStart};
  Log follower{small_log(follower_disk), kLogStart};
  Lsn epoch_record{};
};

TEST_F(Pair, AFollowerTakesBytesSplitAnywhere) {
  std::mt19937_64 random(1);
  for (const std::size_t piece_bytes : {1, 7, 4096, 5 << 20}) {
    for (std::size_t bytes = 0; bytes < std::min<std::size_t>(400 * piece_bytes, 3 << 20);) {
      const std::size_t length = random() % std::min(50 * piece_bytes, kMaxPayloadBytes);
      primary.append(RecordType::kWrite, random_bytes(random, length));
      bytes += length;
    }
    replicate(primary, follower, piece_bytes);
    EXPECT_EQ(follower.flush(), primary.appended());
  }
  EXPECT_EQ(read_payloads(follower), read_payloads(primary));
  EXPECT_EQ(follower.history().epochs, primary.history().epochs);
}

TEST_F(Pair, AFollowerHoldsBackAPartialRecordAndRefusesDamage) {
  replicate(primary, follower);
  const Lsn end = primary.append(RecordType::kWrite, "payload");
  std::string bytes;
  primary.read_bytes(epoch_record, end, 1 << 20, bytes);

  follower.append_bytes(epoch_record, bytes.substr(0, 10));
  EXPECT_EQ(follower.appended(), epoch_record);
  EXPECT_THAT([&] { follower.append_bytes(epoch_record + 11, bytes.substr(11)); },
              throws_state(sqlstate::kDataCorrupted));
  EXPECT_THAT([&] { follower.append_bytes(epoch_record + 10, "XXXXX"); },
              throws_state(sqlstate::kDataCorrupted));
  EXPECT_EQ(follower.appended(), epoch_record);

  follower.append_bytes(epoch_record, bytes);
  EXPECT_THAT(read_payloads(follower), ElementsAre("payload"));
  EXPECT_TRUE(eventually([&] { return follower.durable() == end; }));
}

TEST_F(Pair, AFollowerSavesOnlyWhatItHasAndWasTold) {
  const Lsn end = primary.append(RecordType::kWrite, "payload");
  follower.follow_saved(epoch_record);
  EXPECT_EQ(follower.saved(), kLogStart);
  replicate(primary, follower);
  EXPECT_EQ(follower.saved(), epoch_record);
  follower.follow_saved(end);
  EXPECT_EQ(follower.saved(), end);
}

TEST_F(Pair, APrimarySendsWhileItSyncsAndSavesOnlyWithBothDisks) {
  primary.flush();
  EXPECT_EQ(primary.saved(), kLogStart);
  primary.acknowledge(epoch_record);
  EXPECT_EQ(primary.saved(), epoch_record);

  std::atomic<int> wake_ups = 0;
  std::latch resume(1);
  const ScheduleHook hook("log.before_write", [&] { resume.wait(); });
  primary.set_listener([&] { ++wake_ups; });
  const Lsn end = primary.append(RecordType::kCommit, "payload");
  primary.request_flush();
  EXPECT_TRUE(eventually([&] { return wake_ups > 0; }));
  replicate(primary, follower);
  EXPECT_EQ(follower.appended(), end);

  primary.acknowledge(end);
  EXPECT_EQ(primary.saved(), epoch_record);
  resume.count_down();
  EXPECT_TRUE(primary.wait_saved(end, kNever, kUninterrupted));
  primary.set_listener(nullptr);
}

TEST_F(Pair, ANewPrimarySavesAnOldTailOnlyWithItsOwnEpochRecord) {
  const Lsn old_end = primary.append(RecordType::kCommit, "old");
  replicate(primary, follower);
  const Lsn end = follower.lead(Epoch{2}, Log::Replicas::kSynchronous);
  follower.flush();
  follower.acknowledge(old_end);
  EXPECT_EQ(follower.saved(), kLogStart);
  follower.acknowledge(end);
  EXPECT_EQ(follower.saved(), end);
}

TEST_F(Pair, ADeposedPrimaryCutsItsTailAndFollows) {
  const Lsn shared = primary.append(RecordType::kCommit, "shared");
  replicate(primary, follower);
  for (int count = 0; count < 30; ++count) {
    primary.append(RecordType::kWrite, std::string(100'000, 'x'));
  }
  primary.flush();
  follower.lead(Epoch{2}, Log::Replicas::kSynchronous);
  follower.append(RecordType::kCommit, "new");

  const auto disk = primary_disk.after_power_cut(1);
  Log deposed(small_log(*disk), kLogStart);
  ASSERT_EQ(deposed.appended(), primary.appended());
  ASSERT_EQ(shared_prefix(deposed.history(), follower.history()), shared);
  deposed.cut(shared);
  EXPECT_EQ(deposed.durable(), shared);
  replicate(follower, deposed);
  deposed.flush();

  const auto disk_again = disk->after_power_cut(2);
  Log reopened(small_log(*disk_again), kLogStart);
  EXPECT_THAT(read_payloads(reopened), ElementsAre("shared", "new"));
  EXPECT_EQ(reopened.history().epochs, follower.history().epochs);
}

TEST(SharedPrefix, EndsWhereHistoriesPart) {
  const EpochStart one{Epoch{1}, kLogStart};
  const auto shared = [](const History& first, const History& second) {
    EXPECT_EQ(shared_prefix(first, second), shared_prefix(second, first));
    return raw(shared_prefix(first, second));
  };
  EXPECT_EQ(shared({}, {{one}, Lsn{9000}}), raw(kLogStart));
  EXPECT_EQ(shared({{{Epoch{2}, kLogStart}}, Lsn{8000}}, {{one}, Lsn{9000}}), raw(kLogStart));
  EXPECT_EQ(shared({{one}, Lsn{5000}}, {{one}, Lsn{9000}}), 5000U);
  EXPECT_EQ(shared({{one, {Epoch{2}, Lsn{6000}}}, Lsn{7000}}, {{one}, Lsn{9000}}), 6000U);
  EXPECT_EQ(shared({{one, {Epoch{2}, Lsn{6000}}}, Lsn{7000}}, {{one}, Lsn{5000}}), 5000U);
  EXPECT_EQ(
      shared({{one, {Epoch{2}, Lsn{6000}}}, Lsn{9000}}, {{one, {Epoch{3}, Lsn{7000}}}, Lsn{9000}}),
      6000U);
}

}  // namespace
}  // namespace baton::log
