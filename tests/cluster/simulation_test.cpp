// Seeded runs of random faults. BATON_SEEDS sets how many.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <span>
#include <thread>

#include "cluster/simulation/storm.h"

namespace baton::cluster::simulation {
namespace {

bool healthy(World& world) {
  return world.primary() != nullptr && std::ranges::all_of(world.machines, [](const Machine& m) {
           return m.process->trusted && m.process->orders.serve;
         });
}

// Returns what went wrong, or nothing.
std::string run_seed(std::uint64_t seed, Counts& counts, Storm::Machines machines,
                     World::Bug bug = World::Bug::kNone) {
  const std::size_t keepers = 3 + seed % 3;
  World world(seed, keepers + (machines == Storm::Machines::kBorrow ? 2 : 0));
  for (Machine& machine : std::span(world.machines).subspan(keepers)) {
    machine.borrows = true;
  }
  world.bug = bug;
  world.skipping_ids = machines == Storm::Machines::kSkipIds;
  for (const Machine& machine : world.machines) {
    if (machines == Storm::Machines::kHaveZones) {
      world.zones[machine.name] = fmt::format("zone{}", world.random() % 3);
    }
  }
  Storm storm(world, counts, machines);
  world.run_for(world.up_to(2s));
  storm.rage_for(60s);
  storm.pass();
  const std::size_t saved = world.saved.size();
  const auto works = [&] { return healthy(world) && world.saved.size() > saved + 10; };
  if (!world.run_until(works, 25s)) {
    storm.pass();
    if (!world.run_until(works, 25s) && world.violation.empty()) {
      return "the cluster did not heal:" + describe(world);
    }
  }
  counts["saved records"] += world.saved.size();
  return world.violation;
}

Counts run_seeds(std::uint64_t seeds, Storm::Machines machines) {
  const unsigned threads = std::clamp(std::thread::hardware_concurrency(), 1U, 8U);
  std::vector<std::future<Counts>> shares;
  shares.reserve(threads);
  for (unsigned first = 0; first < threads; ++first) {
    shares.push_back(std::async(std::launch::async, [=] {
      Counts counts;
      for (std::uint64_t seed = first; seed < seeds; seed += threads) {
        EXPECT_EQ(run_seed(seed, counts, machines), "") << "seed " << seed;
      }
      return counts;
    }));
  }
  Counts total;
  for (auto& share : shares) {
    for (const auto& [what, count] : share.get()) {
      total[what] += count;
    }
  }
  for (const auto& [what, count] : total) {
    fmt::print("{:>12} {}\n", count, what);
  }
  for (const char* what : {"epochs", "voters replaced", "switchovers", "old or empty disks"}) {
    EXPECT_GT(total[what], 0) << what;
  }
  return total;
}

std::string first_violation(Storm::Machines machines, World::Bug bug) {
  Counts counts;
  std::string violation;
  for (std::uint64_t seed = 0; violation.empty() && seed < 2000; ++seed) {
    violation = run_seed(seed, counts, machines, bug);
  }
  return violation;
}

TEST(Simulation, NoFaultLosesSavedLogOrAllowsAStaleReadAndTheClusterHeals) {
  run_seeds(seed_count(), Storm::Machines::kStay);
}

TEST(Simulation, NorDoesAReplacedMachineThatGoesOnRunning) {
  run_seeds(seed_count() / 2, Storm::Machines::kAreReplaced);
}

TEST(Simulation, NorDoesRaisingTheLeadOfIdsWhichNoLaterRecordLowers) {
  // About one seed in forty replaces a voter.
  run_seeds(std::max<std::uint64_t>(seed_count() / 8, 100), Storm::Machines::kSkipIds);
}

TEST(Simulation, NorDoesSpreadingTheVotersOverZones) {
  run_seeds(seed_count() / 4, Storm::Machines::kHaveZones);
}

TEST(Simulation, NorDoesRaisingTheVersionWhileReleasesComeAndGo) {
  Counts counts = run_seeds(seed_count() / 4, Storm::Machines::kAreUpgraded);
  EXPECT_GT(counts["releases put back"], 0);
  EXPECT_GT(counts["nodes that were too old"], 0);
}

TEST(Simulation, NorDoesAPrimaryThatHandsOverBecauseItIsSlow) {
  run_seeds(seed_count() / 8, Storm::Machines::kGetSlow);
}

TEST(Simulation, NorDoesOneThatLosesPacketsOrIsShortOfCpu) {
  run_seeds(seed_count() / 8, Storm::Machines::kFallSick);
}

TEST(Simulation, NorDoReplicasThatForgetTheirLogAtEveryStart) {
  run_seeds(seed_count() / 4, Storm::Machines::kBorrow);
}

TEST(Simulation, CatchesABorrowingReplicaThatIsGivenAVote) {
  const std::string found =
      first_violation(Storm::Machines::kBorrow, World::Bug::kLetBorrowersVote);
  EXPECT_NE(found.find("keeps no log"), std::string::npos) << found;
}

TEST(Simulation, CatchesAVoterThatIsTrustedAtTheSavedPosition) {
  EXPECT_THAT(first_violation(Storm::Machines::kStay, World::Bug::kCatchUpOnlyToSaved),
              testing::HasSubstr("saved"));
}

TEST(Simulation, CatchesAVoterThatIsKnownByItsNameAlone) {
  EXPECT_THAT(first_violation(Storm::Machines::kAreReplaced, World::Bug::kKnowVotersByNameAlone),
              testing::HasSubstr("saved"));
}

TEST(Simulation, CatchesAVoterWhoseLogIsNotCheckedAgainstItsReceipt) {
  EXPECT_THAT(first_violation(Storm::Machines::kStay, World::Bug::kBelieveAnyReceipt),
              testing::HasSubstr("saved"));
}

}  // namespace
}  // namespace baton::cluster::simulation
