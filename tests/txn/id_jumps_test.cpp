#include "txn/id_jumps.h"

#include <gtest/gtest.h>

#include <random>

#include "txn/outcomes.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;

// A log's state, which a loss can put back to any earlier one.
struct IdHistory {
  TxnId next{1};
  Epoch last_loss{};
};

TEST(IdJumps, ARecoveryPassesEveryIdWhicheverHistoryItKeeps) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<IdHistory> states(1);
    Epoch epoch{1};
    std::uint64_t noted = 0;
    for (int step = 0; step < 50; ++step) {
      IdHistory now = states.back();
      const TxnId highest = now.next;
      if (random() % 2 == 0) {
        const TxnId least{raw(now.next) + (random() >> (12 + random() % 50))};
        now.next = successor(end_of_skip(now.next, least));
        ASSERT_GT(now.next, least) << seed;
      } else {
        now = states[random() % states.size()];
        epoch = Epoch{raw(epoch) + 1 + random() % 3};
        now = {successor(end_of_recovery_jump(now.next, now.last_loss, epoch, noted)), epoch};
        ASSERT_GT(now.next, highest) << seed;
      }
      noted = std::max(noted, lead_to_pass(now.next, now.last_loss));
      now.next = TxnId{raw(now.next) + random() % (kIdsInEra / 2)};
      states.push_back(now);
    }
  }
}

TEST(IdJumps, TheCalendarPassesEarlierReleasesAndLeavesRoomWhateverTheClockSays) {
  EXPECT_GT(raw(calendar_id({})), raw(kHighestSkippedId) + (std::uint64_t{1} << 53));
  EXPECT_LT(raw(highest_skip(WallTime::max())), (std::uint64_t{1} << 63) - 100'000 * kIdsInEra);
  const WallTime time = std::chrono::sys_days(std::chrono::year(2090) / 1 / 1);
  EXPECT_LT(end_of_restore_jump(TxnId{7}, calendar_id(time)), calendar_id(time + 50ms));
}

}  // namespace
}  // namespace baton::txn
