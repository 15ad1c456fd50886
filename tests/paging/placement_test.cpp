#include "paging/placement.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace baton::paging {
namespace {

using namespace std::chrono_literals;
using pages::kShards;
using pages::ShardSet;

constexpr Lsn kNow{1 << 30};
constexpr LogSpan kLog{.oldest = Lsn{1 << 20}, .saved = kNow};

// Servers that do as the placement says, when told to take a step.
class Placing : public testing::Test {
 protected:
  void add(const std::string& name, const std::string& host, ShardSet held = ShardSet::kNone) {
    placement_ = enrol(placement_, {.name = name, .host = host});
    seen_[name] = {Report{.held = held, .caught_up = true, .replayed = kNow, .durable = kNow},
                   true};
  }
  void silence(const std::string& name, Duration time) {
    seen_.at(name).connected = false;
    seen_.at(name).silent = time;
  }
  Report& report(const std::string& name) { return *seen_.at(name).report; }

  void replan() { placement_ = plan(placement_, seen_, copies_, kLog); }
  // Returns how many shards it copied.
  unsigned obey(const Placement& placement, const std::string& name) {
    const Server* server = placement.find(name);
    if (server == nullptr || !seen_.at(name).connected) {
      return 0;
    }
    const ShardSet copied = (server->wanted - report(name).held) & held_beyond(seen_, Lsn{});
    report(name).held = (report(name).held - server->spare) | copied;
    report(name).obeyed = placement.version;
    return count(copied);
  }
  unsigned settle() {
    unsigned copied = 0;
    for (int round = 0; round < 10; ++round) {
      replan();
      for (const auto& [name, sighting] : seen_) {
        copied += obey(placement_, name);
      }
    }
    EXPECT_EQ(plan(placement_, seen_, copies_, kLog), placement_);
    return copied;
  }

  std::multiset<std::string> hosts_of(unsigned shard) {
    std::multiset<std::string> hosts;
    for (const auto& [name, sighting] : seen_) {
      if (sighting.connected && has_shard(sighting.report->held, shard)) {
        hosts.insert(placement_.find(name)->host);
      }
    }
    return hosts;
  }

  unsigned copies_ = 2;
  Placement placement_;
  Sightings seen_;
};

TEST_F(Placing, CopiesMoveToDifferentZonesOnceThoseAreKnown) {
  const auto names = {"a1", "a2", "a3", "b1", "c1"};
  for (const char* name : names) {
    add(name, name, ShardSet::kAll);
  }
  settle();
  for (const char* name : names) {
    placement_ = enrol(placement_, {.name = name, .host = name, .zone = std::string(name, 1)});
  }
  EXPECT_NE(in_one_zone(placement_), ShardSet::kNone);
  settle();
  EXPECT_EQ(in_one_zone(placement_), ShardSet::kNone);
  for (unsigned shard = 0; shard < kShards; ++shard) {
    const std::multiset<std::string> hosts = hosts_of(shard);
    ASSERT_EQ(hosts.size(), 2);
    EXPECT_NE(hosts.begin()->front(), hosts.rbegin()->front()) << shard;
  }
}

TEST_F(Placing, CopiesAreOnDifferentHostsInEvenShares) {
  for (const char* name : {"a1", "a2", "b1", "b2", "c1", "c2"}) {
    add(name, std::string(name, 1), ShardSet::kAll);
  }
  EXPECT_EQ(settle(), 0);
  for (unsigned shard = 0; shard < kShards; ++shard) {
    const auto hosts = hosts_of(shard);
    ASSERT_EQ(hosts.size(), 2);
    EXPECT_NE(*hosts.begin(), *hosts.rbegin());
  }
  for (const auto& [name, sighting] : seen_) {
    EXPECT_NEAR(count(sighting.report->held), 2.0 * kShards / 6, 1);
  }
}

TEST_F(Placing, ServersThatAreAllLateAndReturnOneByOneCopyNothing) {
  for (int number = 0; number < 19; ++number) {
    add(std::to_string(number), std::to_string(number), ShardSet::kAll);
  }
  settle();
  for (auto& [name, sighting] : seen_) {
    sighting.stalled = 11s;
    sighting.report->replayed = Lsn{raw(kNow) - 1};
  }
  replan();
  for (auto& [name, sighting] : seen_) {
    sighting.stalled = 0s;
    sighting.report->replayed = kNow;
    replan();
  }
  EXPECT_EQ(settle(), 0);
}

TEST_F(Placing, ALostServerAmongManyCostsLittleMoreThanItsOwnShards) {
  for (int number = 0; number < 19; ++number) {
    add(std::to_string(number), std::to_string(number), ShardSet::kAll);
  }
  settle();
  const unsigned lost = count(report("7").held);
  silence("7", 11s);
  EXPECT_LE(settle(), lost + 1);
}

TEST_F(Placing, ACopyWithAHoleIsNoProtection) {
  for (const char* name : {"a", "b"}) {
    add(name, name, ShardSet::kAll);
    placement_ = enrol(placement_, {.name = name, .host = name, .zone = name});
  }
  settle();
  report("b").with_holes = pages::only(7);
  EXPECT_EQ(short_of_copies(seen_, copies_, kNow), pages::only(7));
  EXPECT_EQ(in_one_zone(placement_, seen_), pages::only(7));
  EXPECT_EQ(in_place(placement_, seen_, copies_), ShardSet::kAll - pages::only(7));
  silence("a", 2s);
  EXPECT_EQ(whole_beyond(seen_, Lsn{}), ShardSet::kAll - pages::only(7));
}

TEST_F(Placing, AnOldPositionInThePlacementCostsAnAbsentServerNoLog) {
  constexpr std::uint64_t kGiB = 1 << 30;
  add("a", "a", ShardSet::kAll);
  add("b", "b", ShardSet::kAll);
  settle();
  const Lsn left = kNow + 10 * kGiB;
  const auto is_kept = [&](Lsn oldest, std::uint64_t missed) {
    Sightings seen = seen_;
    seen["b"] = {.silent = 11s};
    seen["a"].report->replayed = seen["a"].report->durable = left + missed;
    Placement next = placement_;
    for (int round = 0; round < 3; ++round) {
      next = plan(next, seen, copies_, {.oldest = oldest, .saved = left + missed});
      seen["a"].report->obeyed = next.version;
    }
    return oldest_needed_log(next, seen) <= left;
  };
  EXPECT_TRUE(is_kept(left, 4 * kGiB));
  EXPECT_FALSE(is_kept(left, 5 * kGiB));

  report("b").durable = left;
  replan();
  EXPECT_TRUE(is_kept(kNow, 4 * kGiB)) << "a slot keeps older log than the server needs";
}

TEST_F(Placing, NoOlderCopyGoesWhileANewOneHasAHole) {
  copies_ = 1;
  add("a", "a", ShardSet::kAll);
  add("b", "b");
  report("b").with_holes = ShardSet::kAll;
  EXPECT_EQ(settle(), kShards / 2);
  EXPECT_EQ(report("a").held, ShardSet::kAll);
  report("b").with_holes = ShardSet::kNone;
  settle();
  EXPECT_EQ(report("a").held, ShardSet::kAll - report("b").held);
}

TEST_F(Placing, LogIsKeptForAWhileForTheServerThatCouldFillAHole) {
  add("a", "a", ShardSet::kAll);
  add("b", "b", ShardSet::kAll);
  settle();
  add("c", "c");
  report("c").with_holes = pages::only(5);
  silence("b", kAbsenceLimit);
  settle();
  EXPECT_EQ(report("c").held, ShardSet::kAll);
  EXPECT_EQ(placement_.find("b")->held, pages::only(5));
  const LogSpan later{.oldest = kLog.oldest, .saved = kNow + (5ULL << 30)};
  EXPECT_EQ(plan(placement_, seen_, copies_, later).find("b"), nullptr);
}

TEST_F(Placing, AServerWithoutRoomKeepsItsShardsAndGetsNoMore) {
  for (const char* name : {"a", "b", "c", "d"}) {
    add(name, name, ShardSet::kAll);
  }
  settle();
  const ShardSet before = report("a").held;
  report("a").room = {.capacity = 1 << 30, .available = 100 << 20};
  silence("d", kAbsenceLimit);
  settle();
  EXPECT_EQ(report("a").held, before);
  for (unsigned shard = 0; shard < kShards; ++shard) {
    EXPECT_EQ(hosts_of(shard).size(), 2);
  }
}

TEST_F(Placing, NoTwoServersMirrorEachOther) {
  for (const bool one_by_one : {false, true}) {
    placement_ = {};
    seen_.clear();
    for (char name = 'a'; name < 'a' + 12; ++name) {
      add({name}, {name}, one_by_one && name != 'a' ? ShardSet::kNone : ShardSet::kAll);
      if (one_by_one) {
        settle();
      }
    }
    settle();
    for (const Server& one : placement_.servers) {
      for (const Server& other : placement_.servers) {
        EXPECT_TRUE(&one == &other || count(one.held & other.held) <= 3)
            << one.name << " and " << other.name << " share " << count(one.held & other.held);
      }
    }
  }
}

TEST_F(Placing, ASecondHostTakesOneCopyOfEverything) {
  add("a1", "a", ShardSet::kAll);
  add("a2", "a", ShardSet::kAll);
  settle();
  add("b1", "b");
  settle();
  EXPECT_EQ(report("b1").held, ShardSet::kAll);
  EXPECT_EQ(count(report("a1").held) + count(report("a2").held), kShards);
}

TEST_F(Placing, AnAddedServerCopiesItsShareAndNothingElseMoves) {
  for (const char* name : {"a", "b", "c"}) {
    add(name, name, ShardSet::kAll);
  }
  settle();
  add("d", "d");
  EXPECT_EQ(settle(), 32);
  EXPECT_EQ(count(report("d").held), 32);
}

TEST_F(Placing, LogIsKeptForAnAbsentServerUntilItsShardsAreRebuilt) {
  EXPECT_EQ(oldest_needed_log(placement_, seen_), Lsn{});
  for (const char* name : {"a", "b", "c"}) {
    add(name, name, ShardSet::kAll);
  }
  settle();
  const Lsn left_at = report("c").durable = Lsn{5 << 20};
  silence("c", 3s);
  EXPECT_EQ(settle(), 0);
  silence("c", 11s);
  replan();
  replan();
  EXPECT_EQ(oldest_needed_log(placement_, seen_), left_at);
  EXPECT_EQ(oldest_needed_log(placement_, {}), left_at);
  settle();
  EXPECT_EQ(report("a").held & report("b").held, ShardSet::kAll);
  EXPECT_EQ(placement_.find("c"), nullptr);
  EXPECT_EQ(oldest_needed_log(placement_, seen_), kNow);
}

TEST_F(Placing, AServerThatAnswersButNoLongerReplaysIsReplaced) {
  for (const char* name : {"a", "b", "c"}) {
    add(name, name, ShardSet::kAll);
  }
  settle();
  seen_["c"].stalled = 1h;
  EXPECT_EQ(settle(), 0) << "it is only idle";
  report("c").replayed = report("c").durable = Lsn{5 << 20};
  settle();
  EXPECT_EQ(report("a").held & report("b").held, ShardSet::kAll);
  EXPECT_EQ(oldest_needed_log(placement_, seen_), kNow);
}

TEST_F(Placing, AStuckServerIsReplacedHoweverLittleItLacks) {
  for (const char* name : {"a", "b", "c"}) {
    add(name, name, ShardSet::kAll);
  }
  settle();
  EXPECT_EQ(short_of_copies(seen_, copies_, kNow), ShardSet::kNone);
  seen_["c"].stalled = 11s;
  report("c").replayed = Lsn{raw(kNow) - 100};
  EXPECT_EQ(short_of_copies(seen_, copies_, kNow), report("c").held);
  settle();
  EXPECT_EQ(report("a").held & report("b").held, ShardSet::kAll);
  EXPECT_EQ(short_of_copies(seen_, copies_, kNow), ShardSet::kNone);
}

TEST_F(Placing, NoCheckpointWaitsForAServerStuckOnAFullDiskWhileTwoOthersHaveItsShards) {
  copies_ = 3;
  for (const char* name : {"a", "b", "c"}) {
    add(name, name, ShardSet::kAll);
  }
  settle();
  const Lsn stuck_at = report("c").replayed = report("c").durable = Lsn{5 << 20};
  seen_["c"].stalled = 11s;
  settle();
  EXPECT_EQ(oldest_needed_log(placement_, seen_), stuck_at) << "it may only be slow";

  report("c").room = {.capacity = 1 << 30, .full = true};
  report("a").with_holes = pages::only(5);
  settle();
  EXPECT_EQ(placement_.find("c")->held, pages::only(5));
  report("a").with_holes = ShardSet::kNone;
  settle();
  EXPECT_EQ(oldest_needed_log(placement_, seen_), kNow);

  report("b").room = report("c").room;
  report("b").replayed = report("b").durable = stuck_at;
  seen_["b"].stalled = 11s;
  settle();
  EXPECT_EQ(oldest_needed_log(placement_, seen_), stuck_at) << "one other is not enough";
}

TEST_F(Placing, LogIsKeptForEverForTheLastCopiesOfAShard) {
  for (const char* name : {"a", "b", "c"}) {
    add(name, name, ShardSet::kAll);
  }
  settle();
  report("b").durable = report("c").durable = Lsn{5 << 20};
  silence("b", 1h);
  silence("c", 1h);
  settle();
  placement_ = plan(placement_, seen_, copies_, {kLog.oldest, Lsn{1ULL << 40}});
  EXPECT_EQ(oldest_needed_log(placement_, seen_), Lsn{5 << 20});
}

TEST_F(Placing, AnEmptyOrOldDiskWhoseLogIsGoneIsNotACopy) {
  copies_ = 1;
  add("a", "a", ShardSet::kAll);
  settle();
  add("empty", "b", ShardSet::kAll);
  report("empty").durable = log::kLogStart;
  settle();
  EXPECT_EQ(report("a").held, ShardSet::kAll);
}

// Servers come and go, and act on placements late.
TEST_F(Placing, NoShardEverHasFewerCopiesOnDiskThanAskedFor) {
  for (unsigned seed = 0; seed < 50; ++seed) {
    std::mt19937 random(seed);
    placement_ = {};
    seen_.clear();
    std::map<std::string, Placement> last_read;
    const std::vector<std::string> names = {"a", "b", "c", "d"};
    std::ranges::for_each(names, [&](const auto& name) { add(name, name, ShardSet::kAll); });
    for (int step = 0; step < 300; ++step) {
      const std::string& name = names[random() % names.size()];
      if (const unsigned roll = random() % 10; roll < 3) {
        replan();
      } else if (roll < 6) {
        if (placement_.find(name) == nullptr) {
          placement_ = enrol(placement_, {.name = name, .host = name});
        }
        last_read[name] = placement_;
      } else if (roll < 9) {
        obey(last_read[name], name);
      } else {
        seen_[name].connected = !seen_[name].connected;
        seen_[name].silent = seen_[name].connected ? 0s : 11s;
      }
      for (unsigned shard = 0; shard < kShards; ++shard) {
        const auto has = [&](const auto& each) { return has_shard(report(each).held, shard); };
        ASSERT_GE(std::ranges::count_if(names, has), copies_) << "seed " << seed;
      }
    }
  }
}

TEST_F(Placing, ThePrimaryKeepsPaceWithEachShardsBestCopy) {
  add("a", "a", ShardSet::kAll);
  add("b", "b", ShardSet::kAll);
  const Lsn with_both = pace_limit(seen_, kNow);
  EXPECT_GT(with_both, kNow);
  report("b").replayed = Lsn{1 << 20};
  EXPECT_EQ(pace_limit(seen_, kNow), with_both);
  report("a").replayed = Lsn{1 << 20};
  EXPECT_LT(pace_limit(seen_, kNow), kNow);
  silence("a", 2s);
  seen_["b"].stalled = 6s;
  EXPECT_GT(pace_limit(seen_, kNow), with_both);
}

}  // namespace
}  // namespace baton::paging
