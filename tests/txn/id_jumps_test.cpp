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

// Losses of every kind, seconds or hours apart. Each goes back to any earlier state.
TEST(IdJumps, WithARightClockNoIdIsShownAheadOfItAndEveryLossPassesThemAll) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    WallTime time = std::chrono::sys_days(std::chrono::year(2027) / 1 / 1);
    std::vector<IdHistory> states(1);
    Epoch epoch{1};
    std::uint64_t lead = 0;
    TxnId mark{};
    TxnId note{};
    for (int step = 0; step < 50; ++step) {
      time += std::chrono::milliseconds(1 + (random() >> (40 + random() % 24)));
      const TxnId highest = states.back().next;
      IdHistory now = states[random() % states.size()];
      const std::uint64_t kind = random() % 4;
      if (kind == 0) {  // etcd's record is made again.
        lead = std::max(lead, lead_to_pass(calendar_id(time), epoch));
        mark = std::max(mark, calendar_id(time));
        epoch = Epoch{raw(epoch) + 1000 + random() % 2000};
      }
      epoch = Epoch{raw(epoch) + 1 + random() % 3};
      TxnId last{};
      if (kind < 2) {
        last = held_to_calendar(end_of_recovery_jump(now.next, now.last_loss, epoch, lead),
                                now.next, mark, time);
      } else {  // A restore, with the notes or without.
        note =
            std::max(past_history(now.next, time), past_history(kind == 2 ? note : TxnId{}, time));
        last = end_of_restore_jump(now.next, note);
      }
      ASSERT_GE(last, highest) << seed;
      time += time_until(last, time) + 1s;
      now = {TxnId{raw(last) + 1 + random() % 1'000'000}, epoch};
      ASSERT_LT(now.next, calendar_id(time - 1s)) << seed;
      lead = std::max(lead, lead_to_pass(now.next, now.last_loss));
      mark = std::max(mark, mark_to_pass(now.next));
      states.push_back(now);
    }
  }
}

TEST(IdJumps, ANewRecordWithNoMarkStopsAtTheCalendarUnlessKnownIdsAreAhead) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    const WallTime time = std::chrono::sys_days(std::chrono::year(2027) / 1 / 1) + 1s * seed * seed;
    const Epoch last{1 + random() % 4000};
    const bool is_ahead = seed % 2 == 0;
    const std::uint64_t apart = (2 + random() % 3000) * kIdsInEra;
    const TxnId lost{is_ahead ? raw(calendar_id(time)) + apart : raw(calendar_id(time)) - apart};
    const std::uint64_t lead =
        lead_of_new_record(lead_to_pass(lost, last), last, HasMark::kNo, time);
    const Epoch first{raw(last) + 1001 + random() % 2000};
    const TxnId end = held_to_calendar(end_of_recovery_jump(TxnId{7}, Epoch{}, first, lead),
                                       TxnId{7}, mark_of_new_record(lead), time + 1s);
    ASSERT_GT(end, std::max(lost, calendar_id(time))) << seed;
    ASSERT_EQ(end > calendar_id(time + 4s), is_ahead) << seed;
  }
}

TEST(IdJumps, AClockThatIsBehindWhatIsKnownIsNotBelieved) {
  const WallTime time = std::chrono::sys_days(std::chrono::year(2027) / 1 / 1);
  const TxnId known = calendar_id(time);
  const TxnId by_eras{raw(known) + kIdsInEra};
  for (const WallTime wrong : {time - 1min, WallTime{}}) {
    EXPECT_GT(past_history(known, wrong), by_eras);
    EXPECT_EQ(held_to_calendar(by_eras, TxnId{7}, known, wrong), by_eras);
    EXPECT_EQ(time_until(known, wrong), Duration{});
  }
  EXPECT_GT(raw(past_history(calendar_id({}), {})), raw(calendar_id({})) + kIdsInEra);
  EXPECT_EQ(held_to_calendar(by_eras, TxnId{7}, TxnId{}, time), by_eras) << "etcd has no mark";
}

TEST(IdJumps, TheCalendarPassesEarlierReleasesAndLeavesRoomWhateverTheClockSays) {
  EXPECT_GT(raw(calendar_id({})), raw(kHighestSkippedId) + (std::uint64_t{1} << 53));
  EXPECT_LT(raw(highest_skip(WallTime::max())), (std::uint64_t{1} << 63) - 100'000 * kIdsInEra);
  const WallTime time = std::chrono::sys_days(std::chrono::year(2090) / 1 / 1);
  EXPECT_LT(end_of_restore_jump(TxnId{7}, calendar_id(time)), calendar_id(time + 50ms));
}

}  // namespace
}  // namespace baton::txn
