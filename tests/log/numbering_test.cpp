// A recovery from a log whose tail was never saved, after a later epoch has come and gone.
#include "log/log_helpers.h"

namespace baton::log {
namespace {

using namespace test;

class UnsavedTail : public testing::Test {
 protected:
  UnsavedTail() {
    SimDisk first_disk;
    Log first(small_log(first_disk), kLogStart);
    first.lead(Epoch{1}, Log::Replicas::kNone);
    saved = append_saved(first, "saved");
    unsaved = append_saved(first, "not known to be");
    std::string bytes;
    first.read_bytes(kLogStart, unsaved, 1 << 20, bytes);
    log.append_bytes(kLogStart, bytes);
    log.follow_saved(saved);
  }

  void recover_in(Epoch epoch) {
    log.lead(epoch, Log::Replicas::kNone, Log::Past::kInDoubt);
    append_saved(log, "new");
  }

  SimDisk disk;
  Log log{small_log(disk), kLogStart};
  Lsn saved{};
  Lsn unsaved{};
};

TEST_F(UnsavedTail, ItsPositionsAreRefusedOnEveryNodeSinceTheLostEpochMayHaveUsedThem) {
  recover_in(Epoch{3});
  SimDisk other_disk;
  Log follower(small_log(other_disk), kLogStart);
  replicate(log, follower);
  for (const Numbering* numbering : {&log.numbering(), &follower.numbering()}) {
    EXPECT_EQ(numbering->position_of(saved), saved);
    EXPECT_THAT([&] { numbering->position_of(unsaved); },
                throws_state(sqlstate::kObjectNotInPrerequisiteState));
    for (const Lsn position : {unsaved, log.appended()}) {
      EXPECT_EQ(numbering->position_of(numbering->number_of(position)), position);
    }
    EXPECT_EQ(numbering->last_loss(), unsaved);
  }
  EXPECT_TRUE(log.history().before(unsaved).losses.empty());
}

TEST_F(UnsavedTail, TheyStandIfNoEpochCameBetween) {
  recover_in(Epoch{2});
  EXPECT_EQ(log.numbering().position_of(unsaved), unsaved);
}

}  // namespace
}  // namespace baton::log
