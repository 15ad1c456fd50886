// Two simulated regions: seeded runs of faults, switches and forced promotions, and single cases.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>

#include "cluster/protocol/region_guard.h"
#include "cluster/recovery/known_past.h"
#include "cluster/simulation/storm.h"

namespace baton::cluster::simulation {
namespace {

using testing::AnyOf;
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

// The last also stops a clock in each region, and forces a region that is in charge.
enum class Forces : std::uint8_t { kNo, kYes, kAnywhere };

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
    if (forces == Forces::kAnywhere && world.chance(0.3)) {
      ++counts["stopped clocks"];
      wanted.partner->cut_off_from_partner();
      wanted.partner->stop_clock(wanted.partner->machines[seed % 3], world.up_to(8s));
    }
    if (forces != Forces::kNo && world.chance(0.2) &&
        (before == Part::kStandby || forces == Forces::kAnywhere)) {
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

TEST(Regions, NorWhileAClockStandsStill) {
  EXPECT_GT(run_many_regions(Forces::kAnywhere, 2s)["stopped clocks"], 0);
}

// Each machine of the old region in turn sleeps through a forced promotion, clock and all.
std::string stop_a_clock_through_a_promotion(std::uint64_t seed, World::Bug bug) {
  Regions both(seed, 2s);
  both.first.bug = bug;
  EXPECT_TRUE(both.settle());
  both.first.cut_off_from_partner();
  both.first.stop_clock(both.first.machines[seed % 3], 8s);
  both.second.force_promotion();
  EXPECT_TRUE(both.promote(both.second));
  both.pass(15s);
  return both.first.violation;
}

TEST(Regions, ACommitOrAReplyNeedsTheLeasesOfTwoNodes) {
  std::string caught;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    EXPECT_EQ(stop_a_clock_through_a_promotion(seed, World::Bug::kNone), "") << "seed " << seed;
    caught += stop_a_clock_through_a_promotion(seed, World::Bug::kVotersNeedNoLease);
  }
  EXPECT_THAT(caught, HasSubstr("writes beside the other region"));
}

TEST(Regions, OneVoterWhoseClockStoodStillEndsNoOutage) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Regions both(seed);
    World& old = both.first;
    ASSERT_TRUE(both.settle());
    old.cut_off_from_partner();
    Machine& leader = *old.primary();
    old.stop_clock(old.machines[&leader == &old.machines[1] ? 2 : 1], 2 * kShutAfter);
    old.kill(leader);
    EXPECT_FALSE(old.run_until([&] { return old.has_writer(); }, 60s)) << "seed " << seed;
  }
}

// The standby is forced, lost and rebuilt while the old region is cut off.
bool opens_beside_a_rebuilt_standby(std::uint64_t seed, World::Bug bug) {
  Regions both(seed, 2s);
  World& old = both.first;
  old.bug = both.second.bug = bug;
  EXPECT_TRUE(both.settle());
  old.cut_off_from_partner();
  both.second.force_promotion();
  EXPECT_TRUE(both.promote(both.second));
  both.second.rebuild();
  old.cuts.clear();
  return old.run_until([&] { return old.has_writer(); }, 30s).has_value();
}

TEST(Regions, AStandbyThatIsMadeAnewSaysNothingOfTheLastOnesPromotion) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    EXPECT_FALSE(opens_beside_a_rebuilt_standby(seed, World::Bug::kNone)) << "seed " << seed;
  }
  EXPECT_TRUE(opens_beside_a_rebuilt_standby(0, World::Bug::kKnowPartnerByNameAlone));
}

TEST(Regions, ARegionThatIsOpenTakesItOnAndObeysItsLease) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Regions both(seed, 2s);
    World& old = both.first;
    ASSERT_TRUE(both.settle());
    old.cut_off_from_partner();
    if (seed % 2 == 0) {
      old.forget_standby();
    }
    ASSERT_TRUE(both.pass(3s));
    both.second.rebuild();
    old.cuts.clear();
    old.reopen();
    ASSERT_TRUE(both.settle()) << "seed " << seed << describe(old) << describe(both.second);
    EXPECT_EQ(old.etcd.record.region.partner.id, both.second.id);
    ASSERT_TRUE(both.second.etcd.record.region.is_leased);
    old.cut_off_from_partner();
    both.second.force_promotion();
    EXPECT_TRUE(both.promote(both.second));
    EXPECT_TRUE(both.pass(2 * kShutAfter)) << "seed " << seed << ": " << old.violation;
  }
}

TEST(Regions, TakingUpTheLeaseShutsNothing) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Regions both(seed, 2s);
    ASSERT_TRUE(both.settle());
    World& forced = both.second;
    forced.cut_off_from_partner();
    forced.force_promotion();
    ASSERT_TRUE(both.promote(forced));
    ASSERT_TRUE(both.pass(1s));
    forced.cuts.clear();
    EXPECT_FALSE(forced.run_until([&] { return !forced.has_writer(); }, 5s)) << "seed " << seed;
    EXPECT_TRUE(forced.etcd.record.region.is_leased);
  }
}

TEST(Regions, AnOperatorsWordWaitsForAnElectionAndEndsWithIt) {
  Regions both(11);
  World& old = both.first;
  ASSERT_TRUE(both.settle());
  old.cut_off_from_partner();
  const auto isolate_for = [&](Duration time) {
    for (const Machine& machine : old.machines) {
      old.cuts.emplace(machine.address, old.etcd_address);
    }
    old.kill(*old.primary());
    both.pass(time);
    old.cuts.clear();
    old.cut_off_from_partner();
  };
  Regions::restart_all(old);
  ASSERT_TRUE(both.pass(1s));
  old.reopen();
  old.cuts.emplace(old.machines[0].address, old.etcd_address);
  old.machines[0].paused_until = old.now + 4 * kShutAfter;
  ASSERT_FALSE(old.run_until([&] { return old.has_writer(); }, 4 * kShutAfter));
  old.cuts.erase({old.machines[0].address, old.etcd_address});
  ASSERT_TRUE(old.run_until([&] { return old.has_writer(); }, 10s));
  ASSERT_TRUE(both.pass(1s));
  isolate_for(2 * kShutAfter);
  EXPECT_FALSE(old.run_until([&] { return old.has_writer(); }, 30s));
}

TEST(Regions, AnOfferIsOnlyForTheRecordThatItWasMadeTo) {
  for (const ClusterVersion version : {ClusterVersion{6}, ClusterVersion{7}}) {
    const Record giver = handed_over({.epoch = Epoch{1}, .version = version}, Lsn{1}, "first");
    Record taker{.generation = "first", .region = {.part = Part::kStandby}};
    taker.region.partners_epoch = Epoch{1};
    EXPECT_TRUE(is_offered(giver, taker));
    EXPECT_FALSE(is_offered(giver, {.generation = "anew", .region = {.part = Part::kStandby}}));
    taker.generation = "again";
    EXPECT_EQ(is_offered(giver, taker), version == ClusterVersion{6});
  }
}

TEST(Regions, AHandoverThatIsCalledOffDoesNotEndLater) {
  Regions both(1);
  ASSERT_TRUE(both.settle());
  both.first.cut_off_from_partner();
  ASSERT_TRUE(both.pass(500ms));
  both.second.step_towards_promotion({});
  ASSERT_TRUE(both.pass(500ms));
  ASSERT_FALSE(both.first.has_writer());
  both.first.step_towards_promotion({});
  both.first.cuts.clear();
  ASSERT_TRUE(both.pass(10s));
  EXPECT_TRUE(both.first.has_writer());
}

TEST(Regions, TheNextPrimaryHereGivesUpNoReplicaForWhatTheLastOneSaid) {
  Regions both(1);
  ASSERT_TRUE(both.settle());
  both.first.primary()->process->lapsed = {"n3"};
  ASSERT_TRUE(both.pass(1s));
  for (World* region : {&both.second, &both.first}) {
    ASSERT_TRUE(both.promote(*region));
    ASSERT_TRUE(both.settle());
  }
  EXPECT_EQ(both.first.primary()->process->lapsed, Names{});
}

TEST(Regions, CatchesAHandoverAtTheSavedPosition) {
  EXPECT_THAT(first_violation_in_regions(World::Bug::kHandOverAtSaved),
              AnyOf(HasSubstr("saves more than it has handed over"),
                    HasSubstr("leads without all that was saved")));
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

void jump_clocks_during_the_wait(std::uint64_t seed) {
  Regions both(seed, 10s);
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

TEST(Regions, AJumpOfTheClockDoesNotShortenTheWaitForTheLease) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    jump_clocks_during_the_wait(seed);
  }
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
    old.forget_standby();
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

// Its log went on after a loss in each of those epochs.
KnownPast with_losses(std::string name, std::initializer_list<std::uint64_t> epochs) {
  KnownPast node{.name = std::move(name)};
  for (const std::uint64_t epoch : epochs) {
    node.history.epochs.push_back({Epoch{epoch}, node.history.end});
    node.history.losses.push_back(node.history.epochs.back());
    node.history.end = node.history.end + 1000;
  }
  return node;
}

TEST(GivenUpLogs, AreOnlyThoseOfTheTurnThatThePromotionEnded) {
  Record record{.epoch = Epoch{3001}};
  record.region = {.part = Part::kStandby, .partners_epoch = Epoch{1503}, .forcing = {Epoch{1500}}};
  const KnownPast first_try = with_losses("a", {1501});
  const KnownPast second_try = with_losses("b", {1502});
  const KnownPast higher = with_losses("c", {3000});
  EXPECT_EQ(given_up_by(record, {first_try, second_try}), Names{});
  EXPECT_EQ(given_up_by(record, {first_try, second_try, higher}), Names{"c"});
  EXPECT_EQ(given_up_by(record, {higher}), Names{});
  // The partner has made its record again, and has recovered without the promotion's log.
  record.region.partners_epoch = Epoch{3002};
  EXPECT_EQ(given_up_by(record, {first_try, higher}), Names{});
  record = {.epoch = Epoch{6000}, .region = {.forcing = {Epoch{1500}}}};
  EXPECT_EQ(given_up_by(record, {first_try, higher, with_losses("east/c", {3000})}),
            Names{"east/c"});
}

TEST(RegionGuard, AForgottenPartnersPromotionStopsNothing) {
  Record paired{.revision = 1, .region = {.partner = {.name = "west"}}};
  Record alone{.revision = 2};
  RegionGuard guard;
  guard.on_sighting(paired, {{"west"}, {.region = {.turn = 1}}});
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

TEST(Regions, APrimaryThatAloneLacksTheLeaseHandsOver) {
  Regions both(5, 2s);
  World& old = both.first;
  ASSERT_TRUE(both.settle());
  ASSERT_TRUE(old.etcd.record.region.is_leased);
  const Machine* cut_off = old.primary();
  old.cuts.emplace(cut_off->address, both.second.etcd_address);
  const auto has_moved = [&] { return old.has_writer() && old.primary() != cut_off; };
  EXPECT_TRUE(old.run_until(has_moved, 6s));
  EXPECT_FALSE(old.run_until([&] { return !old.has_writer(); }, 30s));
  old.cut_off_from_partner();
  EXPECT_TRUE(old.run_until([&] { return !old.has_writer(); }, 2200ms));
}

}  // namespace
}  // namespace baton::cluster::simulation
