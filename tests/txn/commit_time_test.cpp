#include "txn/commit_time.h"

#include <gtest/gtest.h>

#include <random>

#include "txn/records.h"

namespace baton::txn {
namespace {

TEST(CommitTime, OnlyAChangeOfTheClockIsLogged) {
  Snapshot log;
  const auto commit = [&](ClusterVersion version) {
    Ending ending{.id = log.xmax};
    stamp_commit(ending, log, version);
    const std::string payload = encode_ending(ending);
    ending = decode_ending({log::RecordType::kCommit, {}, payload});
    log.advance(ending);
    log = ReplayState::decode(ReplayState{.snapshot = log}.encode()).snapshot;
    return ending;
  };
  EXPECT_EQ(commit(ClusterVersion{5}).clock.boot, 0);
  EXPECT_NE(commit(ClusterVersion{6}).clock.boot, 0);
  EXPECT_EQ(commit(ClusterVersion{6}).clock.boot, 0);
  log.clock.offset += 60'000'000;
  EXPECT_NEAR(commit(ClusterVersion{6}).clock_step, -60'000'000, 1000);
  log.clock = {.boot = 2, .offset = 1};
  EXPECT_EQ(commit(ClusterVersion{6}).clock_step, 0);
}

// The clock ticks once in each turn, and is stepped at most once between two commits.
TEST(CommitTime, ATimeThatTheClockHasShownIsNeverPutElsewhere) {
  constexpr std::int64_t kTime = 1000;
  int found = 0;
  for (std::uint64_t seed = 0; seed < 20'000; ++seed) {
    std::mt19937_64 random(seed);
    Timeline timeline(kTime);
    std::vector<Lsn> shown_before;
    std::int64_t clock = kTime - 50;
    timeline.skip_to(clock);
    for (std::uint64_t commit = 1; commit < 8; ++commit) {
      const std::uint64_t ticks = 1 + random() % 60;
      const std::uint64_t stepped_at = random() % ticks;
      const auto step = random() % 3 == 0 ? static_cast<std::int64_t>(random() % 201) - 100 : 0;
      for (std::uint64_t tick = 0; tick < ticks; ++tick, ++clock) {
        clock += tick == stepped_at ? step : 0;
        if (clock == kTime) {
          shown_before.push_back(Lsn{commit});
        }
      }
      timeline.add({.commit_time = clock, .clock_step = step}, Lsn{commit});
    }
    if (const std::optional<Passing> passing = timeline.sole_passing()) {
      found += shown_before.empty() ? 0 : 1;
      for (const Lsn position : shown_before) {
        ASSERT_EQ(passing->position, position) << seed;
      }
    }
  }
  EXPECT_GT(found, 10'000);
}

}  // namespace
}  // namespace baton::txn
