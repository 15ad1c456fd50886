#include "log/log_helpers.h"

namespace baton::log {
namespace {

using namespace test;

TEST(History, TwoPrimariesThatWereGivenOneNumberShareNothingOfThatEpoch) {
  SimDisk first_disk;
  SimDisk second_disk;
  Log second(small_log(second_disk), kLogStart);
  second.lead(Epoch{1}, Log::Replicas::kNone);
  append_saved(second, "one history");
  History written;
  {
    Log first(small_log(first_disk), kLogStart);
    first.lead(Epoch{1}, Log::Replicas::kNone);
    append_saved(first, "another");
    written = first.history();
  }
  const History reopened = Log(small_log(first_disk), kLogStart).history();
  EXPECT_EQ(shared_prefix(reopened, written), written.end);
  EXPECT_EQ(shared_prefix(reopened, second.history()), kLogStart);
  EXPECT_EQ(second.lend(kLogStart + 1, reopened), "");
  EXPECT_FALSE(second.has_failed_to_lend());
}

}  // namespace
}  // namespace baton::log
