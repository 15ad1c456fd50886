// Two simulated regions: seeded runs of faults, switches and forced promotions, and single cases.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>

#include "cluster/protocol/region.h"
#include "cluster/simulation/storm.h"

namespace baton::cluster::simulation {
namespace {

using testing::HasSubstr;

struct Regions {
  explicit Regions(std::uint64_t seed, Duration lease = {})
      : first(seed, 3 + seed % 2), second(first, 3 + seed / 2 % 2, lease) {}

  static bool all_serve(const World& region) {
    return std::ranges::all_of(region.machines, [](const Machine& machine) {
      return machine.process && machine.process->trusted && machine.process->orders.serve &&
             (machine.process->catch_up_to || machine.process->open());
    });
  }
  bool is_whole() {
    return first.has_writer() != second.has_writer() && all_serve(first) && all_serve(second);
  }
  bool settle() {
    return first.run_until([this] { return is_whole(); }, 20s) && pass(1s);
  }
  bool pass(Duration time) {
    first.run_for(time);
    return first.violation.empty();
  }
  // Returns how long that took.
  std::optional<Duration> promote(World& region) {
    const auto is_done = [&] {
      region.step_towards_promotion({});
      return region.has_writer();
    };
    return first.run_until(is_done, 20s);
  }
  static void restart_all(World& region) {
    for (Machine& machine : region.machines) {
      region.kill(machine);
      region.start(machine);
    }
  }

  World first;
  World second;
};

enum class Forces : bool { kNo, kYes };

// Returns what went wrong, or nothing.
std::string run_regions(std::uint64_t seed, Counts& counts, Forces forces, Duration lease,
                        World::Bug bug = World::Bug::kNone) {
  Regions both(seed, lease);
  World& world = both.first;
  const std::array regions{&both.first, &both.second};
  std::array storms{Storm(both.first, counts, Storm::Machines::kStay),
                    Storm(both.second, counts, Storm::Machines::kStay)};
  both.first.bug = both.second.bug = bug;
  both.settle();
  for (const Duration end = world.now + 60s; world.now < end && world.violation.empty();) {
    World& wanted = *regions[world.random() % 2];
    const Part before = wanted.etcd.record.region.part;
    if (world.chance(0.15)) {
      wanted.cut_off_from_partner();
    }
    if (forces == Forces::kYes && world.chance(0.2)) {
      wanted.force_promotion();
      counts["forced promotions"] += before == Part::kStandby ? 1 : 0;
    }
    for (auto steps = world.random() % 30; steps > 0; --steps) {
      const bool may_undo = is_offered(wanted.etcd.record, wanted.partner->etcd.record);
      counts["steps to undo a switch"] += may_undo ? 1 : 0;
      (world.chance(0.9) ? wanted : *wanted.partner)
          .step_towards_promotion(world.chance(0.8) ? 5ms : 3s);
      if (world.chance(0.2)) {
        storms[world.random() % 2].strike_one();
      }
      world.run_for(world.up_to(200ms));
    }
    counts["promotions"] +=
        before == Part::kStandby && wanted.etcd.record.region.part == Part::kInCharge ? 1 : 0;
    if (world.chance(0.7)) {
      std::ranges::for_each(storms, &Storm::pass);
      world.run_for(world.up_to(4s));
    }
  }
  const auto heals = [&] {
    World& ahead =
        *std::ranges::max(regions, {}, [](World* each) { return each->etcd.record.region.turn; });
    const bool is_in_the_air = is_offered(ahead.etcd.record, ahead.partner->etcd.record);
    for (World* region : regions) {
      if (region->etcd.record.region.part == Part::kForced || (is_in_the_air && region != &ahead)) {
        region->step_towards_promotion({});
      }
    }
    return both.is_whole();
  };
  for (int tries = 0; tries < 2; ++tries) {
    std::ranges::for_each(storms, &Storm::pass);
    if (world.run_until(heals, 25s) || !world.violation.empty()) {
      return world.violation;
    }
  }
  return "the regions did not heal:" + describe(both.first) + describe(both.second);
}

Counts run_many_regions(Forces forces, Duration lease) {
  Counts counts;
  for (std::uint64_t seed = 0; seed < seed_count() / 20; ++seed) {
    EXPECT_EQ(run_regions(seed, counts, forces, lease), "") << "seed " << seed;
  }
  for (const char* what : {"promotions", "steps to undo a switch", "old or empty disks"}) {
    EXPECT_GT(counts[what], 0) << what;
    fmt::print("{:>12} {}\n", counts[what], what);
  }
  return counts;
}

std::string first_violation_in_regions(World::Bug bug) {
  Counts counts;
  std::string violation;
  for (std::uint64_t seed = 0; violation.empty() && seed < 2000; ++seed) {
    violation = run_regions(seed, counts, Forces::kNo, {}, bug);
  }
  return violation;
}

TEST(RegionGuard, AForcedPromotionEndsOnlyOnceItsPrimaryIsInOffice) {
  Record record;
  record.region = {.part = Part::kForced, .turn = 1, .partner = {.name = "east"}};
  RegionGuard guard;
  const Deadline now = Deadline{} + std::chrono::hours(1);
  for (const bool is_in_office : {false, true}) {
    guard.step(record, is_in_office, {}, now);
    record.region = guard.wanted(record, true, now);
    EXPECT_EQ(guard.why_shut(record, now), "");
  }
  EXPECT_EQ(record.region.part, Part::kInCharge);
}

TEST(Regions, NoPlannedSwitchLosesSavedLogOrHasTwoWriters) { run_many_regions(Forces::kNo, {}); }

TEST(Regions, AfterForcedPromotionsOneStandsDownAndFollowsTheOther) {
  EXPECT_GT(run_many_regions(Forces::kYes, {})["forced promotions"], 0);
}

TEST(Regions, WithALeaseNotEvenThoseHaveTwoWriters) {
  EXPECT_GT(run_many_regions(Forces::kYes, 2s)["forced promotions"], 0);
}

TEST(Regions, CatchesAHandoverAtTheSavedPosition) {
  EXPECT_THAT(first_violation_in_regions(World::Bug::kHandOverAtSaved),
              HasSubstr("saves more than it has handed over"));
}

// Answers from before the promotion reach the old region's nodes as they wake.
std::string wake_after_a_promotion(std::uint64_t seed, World::Bug bug) {
  Regions both(seed, 2s);
  both.first.bug = bug;
  both.settle();
  both.first.weather.longest_delay = 100ms;
  both.pass(1s);
  for (Machine& machine : both.first.machines) {
    machine.paused_until = both.first.now + 5s;
  }
  both.pass(300ms);
  both.first.weather = {};
  both.first.cut_off_from_partner();
  both.second.force_promotion();
  EXPECT_TRUE(both.promote(both.second));
  both.pass(10s);
  return both.first.violation;
}

// Whether an answer is on its way at the right moment depends on the seed.
TEST(Regions, ALeaseStartsWithItsQuestion) {
  std::string caught;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    EXPECT_EQ(wake_after_a_promotion(seed, World::Bug::kNone), "") << "seed " << seed;
    caught += wake_after_a_promotion(seed, World::Bug::kLeaseFromAnswer);
  }
  EXPECT_THAT(caught, HasSubstr("writes beside the other region"));
}

TEST(Regions, AJumpOfTheClockDoesNotShortenTheWaitForTheLease) {
  Regions both(7, 10s);
  ASSERT_TRUE(both.settle());
  both.first.cut_off_from_partner();
  both.second.force_promotion();
  ASSERT_TRUE(both.pass(2s));
  for (Machine& machine : both.second.machines) {
    machine.clock_jumps += 1h;
  }
  EXPECT_TRUE(both.promote(both.second));
  EXPECT_EQ(both.first.violation, "");
}

// With `is_told`, only the primary reaches the standby in between.
void cut_again_after_reopening(bool is_told, bool fails_over) {
  Regions both(8, 2s);
  World& old = both.first;
  ASSERT_TRUE(both.settle());
  old.cut_off_from_partner();
  ASSERT_TRUE(old.run_until([&] { return !old.has_writer(); }, 3s));
  old.reopen();
  ASSERT_TRUE(old.run_until([&] { return old.has_writer(); }, 1s));
  ASSERT_TRUE(both.pass(1s));
  old.cuts.clear();
  ASSERT_TRUE(both.pass(is_told ? 0s : 2s));
  for (const Machine& machine : old.machines) {
    if (is_told && &machine != old.primary()) {
      old.cuts.emplace(machine.address, both.second.etcd_address);
    }
  }
  ASSERT_TRUE(both.pass(2s));
  ASSERT_TRUE(both.second.etcd.record.region.is_leased);
  old.cut_off_from_partner();
  if (fails_over) {
    old.kill(*old.primary());
  }
  both.second.force_promotion();
  EXPECT_TRUE(both.promote(both.second));
  both.pass(2 * kShutAfter);
  EXPECT_EQ(old.violation, "");
}

TEST(Regions, AnOperatorsExcuseEndsOnceTheLeaseIsBack) { cut_again_after_reopening(false, false); }

TEST(Regions, AlsoOnAVoterThatHasOnlyHeardOfThat) { cut_again_after_reopening(true, true); }

// The standby is made anew with a shorter lease. One voter never reaches it.
void force_after_shortening_the_lease(bool forgets, bool is_ever_read) {
  Regions both(9, 60s);
  World& old = both.first;
  ASSERT_TRUE(both.settle());
  old.cut_off_from_partner();
  ASSERT_TRUE(both.pass(1s));
  if (forgets) {
    old.primary()->process->protocol.pair_with({});
    ASSERT_TRUE(both.pass(1s));
  }
  both.second.etcd.record.region.lease_ms = 2000;
  both.second.etcd.record.region.is_leased = false;
  ++both.second.etcd.record.revision;
  old.cuts.clear();
  for (const Machine& machine : old.machines) {
    if (!is_ever_read || &machine == &old.machines[old.primary() == old.machines.data() ? 1 : 0]) {
      old.cuts.emplace(machine.address, both.second.etcd_address);
    }
  }
  ASSERT_TRUE(both.pass(5s));
  EXPECT_EQ(both.second.etcd.record.region.is_leased, is_ever_read);
  old.cut_off_from_partner();
  both.second.force_promotion();
  EXPECT_TRUE(both.promote(both.second));
  both.pass(5s);
  EXPECT_EQ(old.violation, "");
}

TEST(Regions, NoLeaseOutlastsTheWaitOfTheNextStandby) {
  for (const bool forgets : {false, true}) {
    force_after_shortening_the_lease(forgets, true);
  }
}

TEST(Regions, NorDoesThatCountOnALongerOne) { force_after_shortening_the_lease(false, false); }

TEST(RegionGuard, AForgottenPartnersPromotionStopsNothing) {
  Record paired{.revision = 1, .region = {.partner = {.name = "west"}}};
  Record alone{.revision = 2};
  RegionGuard guard;
  guard.on_sighting({.region = {.turn = 1}}, {});
  ASSERT_TRUE(guard.is_superseded(paired));
  guard.on_record(paired, alone);
  EXPECT_EQ(guard.following_partner(alone, {}), std::nullopt);
}

// As one has that led by itself, while the other was forced.
TEST(Regions, AStandbysOwnNoteOfAHigherEpochDoesNotKeepItShut) {
  Regions both(10);
  both.second.etcd.note = {Epoch{500}, Lsn{1}};
  ASSERT_TRUE(both.settle());
  EXPECT_TRUE(both.promote(both.second));
  EXPECT_EQ(both.first.violation, "");
}

TEST(Regions, AStandbyThatHasLostWhatItWasHandedStaysShut) {
  Regions both(0);
  ASSERT_TRUE(both.settle());
  both.second.step_towards_promotion({});
  ASSERT_TRUE(both.pass(2s));
  ASSERT_TRUE(is_offered(both.first.etcd.record, both.second.etcd.record));
  for (Machine& machine : both.second.machines) {
    both.second.kill(machine);
    both.second.replace_disk(machine, {machine.log.begin(), machine.log.end() - 1});
    both.second.start(machine);
  }
  EXPECT_FALSE(both.promote(both.second));
  EXPECT_EQ(both.first.violation, "");
  EXPECT_EQ(both.second.machines[0].process->protocol.obstacle(), kSavedLogMissing);
}

TEST(Regions, ASwitchThatTheStandbyCannotFinishIsCalledOff) {
  Regions both(1);
  ASSERT_TRUE(both.settle());
  both.first.cut_off_from_partner();
  ASSERT_TRUE(both.pass(500ms));
  both.second.step_towards_promotion({});
  ASSERT_TRUE(both.pass(1s));
  EXPECT_FALSE(both.first.has_writer());
  ASSERT_TRUE(both.pass(kSwitchoverLimit));
  EXPECT_TRUE(both.first.has_writer());
}

TEST(Regions, ARegionThatIsCutOffFailsOverButDoesNotReopenAfterAnOutage) {
  Regions both(2);
  World& old = both.first;
  ASSERT_TRUE(both.settle());
  old.cut_off_from_partner();
  ASSERT_TRUE(both.pass(2 * kShutAfter));
  old.kill(*old.primary());
  EXPECT_TRUE(old.run_until([&] { return old.has_writer(); }, 3s));

  Regions::restart_all(old);
  EXPECT_FALSE(old.run_until([&] { return old.has_writer(); }, 60s));
  EXPECT_THAT(old.machines[0].process->protocol.obstacle(), HasSubstr("baton reopen"));
  old.cuts.clear();
  EXPECT_TRUE(both.settle());
}

TEST(Regions, NorAfterAllOfItWasFrozen) {
  Regions both(3);
  World& old = both.first;
  ASSERT_TRUE(both.settle());
  old.cut_off_from_partner();
  for (Machine& machine : old.machines) {
    machine.paused_until = old.now + 2 * kShutAfter;
  }
  ASSERT_TRUE(both.pass(1s));
  both.second.force_promotion();
  ASSERT_TRUE(both.promote(both.second));
  EXPECT_FALSE(old.run_until([&] { return old.has_writer(); }, 60s));
  old.cuts.clear();
  EXPECT_TRUE(both.settle());
  EXPECT_TRUE(both.second.has_writer());
}

TEST(Regions, OneThatHearsOfAPromotionStopsEvenWithoutItsOwnEtcd) {
  Regions both(4);
  World& old = both.first;
  ASSERT_TRUE(both.settle());
  for (const Machine& machine : old.machines) {
    old.cuts.emplace(machine.address, old.etcd_address);
  }
  old.cuts.emplace(old.primary()->address, both.second.etcd_address);  // A voter tells it.
  both.second.force_promotion();
  EXPECT_TRUE(old.run_until([&] { return !old.has_writer(); }, 500ms));
  EXPECT_FALSE(old.run_until([&] { return old.has_writer(); }, 30s));
}

TEST(Regions, APrimaryHasItsLeaseThroughAVoter) {
  Regions both(5, 2s);
  World& old = both.first;
  ASSERT_TRUE(both.settle());
  ASSERT_TRUE(old.etcd.record.region.is_leased);
  old.cuts.emplace(old.primary()->address, both.second.etcd_address);
  EXPECT_FALSE(old.run_until([&] { return !old.has_writer(); }, 30s));
  old.cut_off_from_partner();
  EXPECT_TRUE(old.run_until([&] { return !old.has_writer(); }, 2200ms));
}

}  // namespace
}  // namespace baton::cluster::simulation
