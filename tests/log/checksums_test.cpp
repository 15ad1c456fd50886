#include "log/log_helpers.h"
#include "support/other_history.h"

namespace baton::log {
namespace {

using namespace test;

class Checksummed : public testing::Test {
 protected:
  Checksummed() { primary.lead(Epoch{1}, Log::Replicas::kNone); }

  // Several times what the ring holds. Returns each record's end.
  std::vector<Lsn> fill() {
    std::vector<Lsn> ends;
    for (int record = 0; record < 600; ++record) {
      const std::size_t most = record % 100 == 0 ? kMaxPayloadBytes : 8000;
      ends.push_back(primary.append(RecordType::kWrite, random_bytes(random, random() % most)));
    }
    primary.flush();
    return ends;
  }
  void reopen_follower(Lsn known_saved) {
    follower->flush();
    follower.reset();
    follower.emplace(small_log(follower_disk), known_saved);
  }

  std::mt19937_64 random{1};
  SimDisk primary_disk;
  SimDisk follower_disk;
  Log primary{small_log(primary_disk), kLogStart};
  std::optional<Log> follower{std::in_place, small_log(follower_disk), kLogStart};
};

TEST_F(Checksummed, EqualLogsAgreeAtEveryRecordAndAfterARestart) {
  const std::vector<Lsn> ends = fill();
  replicate(primary, *follower, 70'001);
  follower->follow_saved(ends[400]);
  reopen_follower(ends[300]);
  for (const Lsn end : ends) {
    ASSERT_NE(primary.mark_at(end).checksum, Checksum::kUnknown);
    ASSERT_EQ(follower->mark_at(end), primary.mark_at(end));
  }
  EXPECT_EQ(follower->newest_mark(), primary.newest_mark());
}

TEST_F(Checksummed, OneOtherRecordShowsAtEveryLaterOne) {
  const Lsn before = append_saved(primary, "shared");
  append_saved(primary, "second");
  const std::vector<Lsn> ends = fill();
  take_other_history(primary, *follower, "second", "first!");
  EXPECT_FALSE(follower->contradicts(primary.mark_at(before)));
  for (const Lsn end : ends) {
    ASSERT_TRUE(follower->contradicts(primary.mark_at(end)));
  }
}

TEST_F(Checksummed, ALogThatEndsInsideOneOfOursIsAnother) {
  const std::vector<Lsn> ends = fill();
  for (const Lsn end : {ends[10], ends.back()}) {
    EXPECT_EQ(primary.mark_at(Lsn{raw(end) - 1}).checksum, Checksum::kInsideRecord);
  }
}

TEST_F(Checksummed, ACutForgetsWhatItRemoved) {
  const Lsn shared = append_saved(primary, "shared");
  replicate(primary, *follower);
  const std::vector<Lsn> ends = fill();
  std::string other;
  const std::string payload(100'000, 'x');
  ByteWriter(other).fixed(Frame::of(RecordType::kWrite, payload, shared)).bytes(payload);
  follower->append_bytes(shared, other);
  follower->cut(shared);
  replicate(primary, *follower);
  for (const Lsn end : ends) {
    ASSERT_EQ(follower->mark_at(end), primary.mark_at(end));
  }
}

TEST_F(Checksummed, TheyOutliveTheLogThatTheyCover) {
  const std::vector<Lsn> ends = fill();
  take_other_history(primary, *follower, "same", "same");
  follower->pin_mark_at(ends[20]);
  follower->remember_saved();
  follower->release_before(ends[500]);
  ASSERT_TRUE(eventually([&] { return follower->oldest() > ends[400]; }));
  reopen_follower(ends[500]);
  const std::uint64_t segment_bytes = small_log(follower_disk).segment_bytes;
  Lsn last = kLogStart;
  for (const Lsn end : ends) {
    const bool is_first = raw(std::exchange(last, end)) / segment_bytes != raw(end) / segment_bytes;
    const bool is_known = end >= follower->oldest() || is_first || end == ends[20];
    ASSERT_EQ(follower->mark_at(end), is_known ? primary.mark_at(end) : Mark{end});
  }
  const Mark first = follower->mark_from(ends[10]);
  EXPECT_GE(first.position, follower->oldest());
  EXPECT_EQ(first, primary.mark_at(first.position));
}

TEST_F(Checksummed, OneIsKnownWhereTheLogIsOnlyHeld) {
  const std::vector<Lsn> ends = fill();
  take_other_history(primary, *follower, "same", "same");
  follower->remember_saved();
  reopen_follower(ends[500]);
  const std::optional<Hold> hold = follower->hold(ends[250]);
  follower->release_before(ends[500]);
  ASSERT_TRUE(eventually([&] { return follower->oldest() > ends[100]; }));
  follower->remember_saved();
  EXPECT_EQ(follower->mark_at(ends[250]), primary.mark_at(ends[250]));
}

TEST(OldMarks, GrowSparserButKeepTheNewestPins) {
  constexpr std::uint64_t kSegment = 1000;
  constexpr std::uint64_t kSegments = 1 << 20;
  const auto in_segment = [](std::uint64_t segment, std::uint64_t offset) {
    return Mark{Lsn{segment * kSegment + offset}, Checksum{2 * segment + 2}};
  };
  std::vector<Mark> all;
  all.reserve(kSegments);
  for (std::uint64_t segment = 0; segment < kSegments; ++segment) {
    all.push_back(in_segment(segment, 5));
  }
  Checksums checksums(kSegment, std::make_shared<const std::vector<Mark>>(all), all.back());
  for (std::uint64_t pin = 0; pin < 300; ++pin) {
    checksums.pin(in_segment(2 * pin + 1, 500));
  }
  const Lsn end = all.back().position;
  checksums.lasting(end, end);
  const Marks kept = checksums.lasting(end, end);
  EXPECT_LT(kept->size(), 4000);
  EXPECT_EQ(std::ranges::count(*kept, in_segment(1, 500)), 0);
  EXPECT_EQ(std::ranges::count(*kept, in_segment(101, 500)), 1);
  for (std::size_t i = 1; i < kept->size(); ++i) {
    const std::uint64_t gap = (*kept)[i].position - (*kept)[i - 1].position;
    EXPECT_LE(gap, std::max(kSegment, (end - (*kept)[i - 1].position) / 200));
  }
}

}  // namespace
}  // namespace baton::log
