#include "cluster/protocol/unproven_starts.h"
#include "base/forms.h"

#include <gtest/gtest.h>

#include <random>

namespace baton::cluster {
namespace {

const log::History kLog{.epochs = {{Epoch{1}, log::kLogStart}, {Epoch{3}, Lsn{7000}}},
                        .end = Lsn{9000}};

Lsn parting_with(std::vector<UnprovenStart> starts, Epoch now = Epoch{100}) {
  return unmet_parting({.epoch = now, .unproven = std::move(starts)}, kLog,
                       version_of(NewForm::kUnprovenStarts));
}

TEST(UnprovenStarts, OnlyEpochsAfterTheLogsLastCount) {
  const Tip from{Epoch{1}, Lsn{5000}};
  EXPECT_EQ(parting_with({{Epoch{2}, from}, {Epoch{3}, from}}), log::kNeverParted);
  EXPECT_EQ(parting_with({{Epoch{4}, from}}), from.end);
  EXPECT_EQ(parting_with({{Epoch{4}, from}}, Epoch{4}), log::kNeverParted);
}

TEST(UnprovenStarts, OneInATailThatWasCutPartsAtTheCut) {
  EXPECT_EQ(parting_with({{Epoch{4}, {Epoch{1}, Lsn{8000}}}}), Lsn{7000});
  EXPECT_EQ(parting_with({{Epoch{4}, {Epoch{3}, Lsn{8000}}}}), Lsn{8000});
}

TEST(UnprovenStarts, AShortenedListHidesNoParting) {
  std::mt19937_64 random(1);
  std::vector<UnprovenStart> all;
  std::vector<UnprovenStart> kept;
  for (std::uint64_t epoch = 2; epoch < 60; ++epoch) {
    all.push_back({Epoch{epoch}, {Epoch{1 + random() % 3}, Lsn{5000 + random() % 5000}}});
    add_unproven_start(kept, all.back());
    ASSERT_LE(parting_with(kept), parting_with(all));
  }
  EXPECT_EQ(kept.size(), 8U);
}

TEST(UnprovenStarts, BeforeTheyAreNotedAnyUnknownEpochMayHavePartedAnywhere) {
  EXPECT_EQ(unmet_parting({.epoch = Epoch{4}}, kLog, ClusterVersion{5}), log::kNeverParted);
  EXPECT_EQ(unmet_parting({.epoch = Epoch{5}}, kLog, ClusterVersion{5}), log::kLogStart);
}

}  // namespace
}  // namespace baton::cluster
