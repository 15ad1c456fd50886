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
  follower->remember_saved();
  follower->release_before(ends[500]);
  ASSERT_TRUE(eventually([&] { return follower->oldest() > ends[400]; }));
  reopen_follower(ends[500]);
  for (const Lsn end : ends) {
    const bool is_kept = end >= follower->oldest();
    ASSERT_EQ(follower->mark_at(end), is_kept ? primary.mark_at(end) : Mark{end});
  }
  const Mark first = follower->mark_from(ends[10]);
  EXPECT_GE(first.position, follower->oldest());
  EXPECT_EQ(first, primary.mark_at(first.position));
}

}  // namespace
}  // namespace baton::log
