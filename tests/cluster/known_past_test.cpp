#include "cluster/recovery/known_past.h"

#include <gtest/gtest.h>

namespace baton::cluster {
namespace {

using log::EpochStart;
using log::kLogStart;

constexpr EpochStart kFirstEpoch{Epoch{1}, kLogStart};
constexpr EpochStart kNext{Epoch{2}, kLogStart + 100};

TEST(KnownPast, ATailThatARecoveryCutOffMayHaveBeenSaved) {
  const KnownPast crashed{.history = {{kFirstEpoch}, kLogStart + 150}, .saved = kLogStart + 50};
  const log::History failed_over{{kFirstEpoch, kNext}, kLogStart + 200};
  const log::History recovered{{kFirstEpoch, kNext}, kLogStart + 200, {kNext}};
  EXPECT_FALSE(crashed.was_given_up_by(failed_over));
  EXPECT_TRUE(crashed.was_given_up_by(recovered));
  const KnownPast behind{.history = {{kFirstEpoch}, kLogStart + 100}, .saved = kLogStart + 50};
  EXPECT_FALSE(behind.was_given_up_by(recovered));
}

TEST(KnownPast, ATailFromAfterTheRecoveryIsAnOrdinaryOne) {
  const KnownPast deposed{.history = {{kFirstEpoch, kNext}, kLogStart + 300, {kNext}},
                          .saved = kLogStart + 200};
  const log::History successor{
      {kFirstEpoch, kNext, {Epoch{3}, kLogStart + 250}}, kLogStart + 400, {kNext}};
  EXPECT_FALSE(deposed.was_given_up_by(successor));
  EXPECT_FALSE(deposed.goes_beyond(successor));
}

TEST(KnownPast, ANodeThatIsOpeningIsAWitnessOnlyOfALogThatEndsCleanly) {
  const auto saved_by = [](const ShutFolder& shut) {
    return findings_of({{.opening = true, .shut = shut}}, 1).witnesses.at(0).saved;
  };
  const log::History history{{kFirstEpoch}, kLogStart + 150};
  EXPECT_EQ(saved_by({ShutFolder::State::kSurveyed, history, history.end}),
            (Tip{kFirstEpoch.epoch, history.end}));
  EXPECT_EQ(saved_by({ShutFolder::State::kSurveyed, history, kLogStart + 100}), std::nullopt);
  EXPECT_EQ(saved_by({ShutFolder::State::kUnknown}), std::nullopt);
  EXPECT_EQ(saved_by({}), std::nullopt);
}

}  // namespace
}  // namespace baton::cluster
