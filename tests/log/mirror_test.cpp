// A log that has no peer, and so keeps a mirror: damage to either copy costs nothing, and damage to
// both is noticed.
#include "base/schedule_point.h"
#include "log/log_helpers.h"
#include "log/tail.h"

namespace baton::log {
namespace {

using namespace test;

constexpr std::size_t kMirroredSegmentBytes = 64 << 10;

LogOptions mirrored(SimDisk& disk) {
  LogOptions options = small_log(disk);
  options.mirror_dir = "/mirror";
  return options;
}

std::string file_with(const std::string& dir, Lsn position) {
  return dir + "/" + numbered_name(raw(position) / kMirroredSegmentBytes * kMirroredSegmentBytes);
}

std::size_t offset_of(Lsn position) {
  return io::kBlockBytes + raw(position) % kMirroredSegmentBytes;
}

void zero(SimDisk& disk, const std::string& dir, Lsn from, std::size_t bytes) {
  disk.tamper(file_with(dir, from), [&](std::string& file) {
    std::fill_n(&file[offset_of(from)], std::min(bytes, file.size() - offset_of(from)), 0);
  });
}

class MirroredLog : public testing::Test {
 protected:
  // Writes some log, then one more record, in whose write the power fails at `point`.
  void write_until(const char* point, bool has_mirror = true) {
    Log log(has_mirror ? mirrored(disk) : small_log(disk), kLogStart);
    log.lead(Epoch{1}, Log::Replicas::kSynchronous);
    for (int count = 0; count < 30; ++count) {
      log.append(RecordType::kWrite, payloads.emplace_back(random_bytes(random, 3000)));
    }
    last = log.flush();
    const ScheduleHook crashes(point, [&] { crashed = disk.after_power_cut(0); });
    log.append(RecordType::kWrite, payloads.emplace_back(random_bytes(random, 9000)));
    end = log.flush();
  }
  static std::vector<std::string> reopen(SimDisk& on) {
    Log log(mirrored(on), kLogStart);
    return read_payloads(log);
  }
  // Each way to harm the copy in `dir`, on a disk of its own.
  std::vector<std::unique_ptr<SimDisk>> harm(const std::string& dir) {
    std::vector<std::unique_ptr<SimDisk>> disks;
    const auto next = [&]() -> SimDisk& {
      return *disks.emplace_back(crashed->after_power_cut(0));
    };
    zero(next(), dir, last + 100, 2000);
    zero(next(), dir, last, kMirroredSegmentBytes);
    zero(next(), dir, Lsn{5000}, 1);
    next().remove(file_with(dir, last));
    next().remove(file_with(dir, kLogStart));
    next().tamper(file_with(dir, last), [&](std::string& file) { file.resize(offset_of(last)); });
    next().set_unreadable(file_with(dir, last), offset_of(last + 5000));
    next().set_unreadable(file_with(dir, end), offset_of(end));
    next().set_unreadable(file_with(dir, last), offset_of(last));
    return disks;
  }

  std::mt19937_64 random{1};
  SimDisk disk;
  std::unique_ptr<SimDisk> crashed;
  std::vector<std::string> payloads;
  Lsn last{};  // Where the last record starts.
  Lsn end{};
};

TEST_F(MirroredLog, NoHarmToOneCopyLosesAnything) {
  write_until("log.after_write");
  for (const auto& [dir, other] : {std::pair("/log", "/mirror"), std::pair("/mirror", "/log")}) {
    for (int way = 0; const auto& harmed : harm(dir)) {
      EXPECT_TRUE(reopen(*harmed) == payloads) << dir << " " << way;
      zero(*harmed, other, Lsn{5000}, 1);
      EXPECT_TRUE(reopen(*harmed) == payloads) << "it was not mended: " << dir << " " << way;
      ++way;
    }
  }
}

TEST_F(MirroredLog, HarmToAWriteThatWasNotAcknowledgedDoesNotKeepItShut) {
  write_until("log.before_mirror");
  for (int way = 0; const auto& harmed : harm("/log")) {
    const std::vector<std::string> found = reopen(*harmed);
    EXPECT_TRUE(found == payloads || found == std::vector(payloads.begin(), payloads.end() - 1))
        << way;
    ++way;
  }
}

TEST_F(MirroredLog, TheLastWriteDamagedInBothCopiesIsNotTakenForATear) {
  write_until("log.after_write");
  zero(*crashed, "/log", last + 100, 2000);
  zero(*crashed, "/mirror", last + 100, 2000);
  EXPECT_THAT([&] { reopen(*crashed); }, throws_state(sqlstate::kDataCorrupted));
}

TEST_F(MirroredLog, ALogThatHadNoneGetsAWholeOne) {
  write_until("log.after_write", false);
  reopen(*crashed);
  for (const auto& harmed : harm("/log")) {
    EXPECT_TRUE(reopen(*harmed) == payloads);
  }
}

TEST_F(MirroredLog, ACheckReadsBothCopies) {
  write_until("log.after_write");
  Log log(mirrored(*crashed), kLogStart);
  log.follow_saved(end);
  EXPECT_THAT(log.check(kLogStart), testing::IsEmpty());
  crashed->set_unreadable(file_with("/log", last), offset_of(last));
  zero(*crashed, "/mirror", Lsn{5000}, 1);
  EXPECT_THAT(log.check(kLogStart), testing::ElementsAre(testing::HasSubstr("mirror is damaged"),
                                                         testing::HasSubstr("cannot be read")));
}

TEST_F(MirroredLog, APowerCutIsNeverTakenForDamage) {
  auto now = std::make_unique<SimDisk>();
  Lsn acknowledged = kLogStart;
  for (std::uint64_t round = 1; round <= 60; ++round) {
    now->plan_power_cut(static_cast<int>(random() % 40), random());
    {
      Log log(mirrored(*now), kLogStart);
      ASSERT_GE(log.appended(), acknowledged);
      log.lead(Epoch{round}, Log::Replicas::kNone);
      while (!now->power_was_cut()) {
        const Lsn saved = append_saved(log, random_bytes(random, random() % 9000));
        acknowledged = now->power_was_cut() ? acknowledged : saved;
      }
    }
    now = now->take_power_cut();
  }
}

TEST(Parity, SharesNoSectorWithTheLog) {
  for (std::size_t length = 2900; length < 3700; length += 100) {
    SimDisk disk;
    std::unique_ptr<SimDisk> crashed;
    Log log(small_log(disk), kLogStart);
    log.lead(Epoch{1}, Log::Replicas::kSynchronous);
    log.flush();
    const ScheduleHook crashes("log.after_write", [&] { crashed = disk.after_power_cut(0); });
    const Lsn end = log.append(RecordType::kWrite, std::string(length, 'x'));
    log.flush();
    constexpr std::size_t kSector = Parity::kSectorBytes;
    zero(*crashed, "/log", Lsn{(raw(end) - 1) / kSector * kSector}, kSector);
    EXPECT_EQ(Log(small_log(*crashed), kLogStart).appended(), end);
  }
}

}  // namespace
}  // namespace baton::log
