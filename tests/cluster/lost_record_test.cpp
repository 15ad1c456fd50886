// An etcd or disks that go back while other nodes know better, played in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/simulation/world.h"

namespace baton::cluster::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The parameter is the seed.
class GoingBack : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    world.run_for(3s);
    ASSERT_EQ(world.primary(), &n0);
    backup = world.etcd;
  }
  void TearDown() override { EXPECT_EQ(world.violation, ""); }

  void await_new_voters() {
    world.run_for(2 * kReplaceAfter + 5s);
    ASSERT_FALSE(contains(world.etcd.record.voters, "n1"));
    ASSERT_FALSE(contains(world.etcd.record.voters, "n2"));
  }
  void cut_off_etcd(std::initializer_list<const char*> names) {
    for (const char* name : names) {
      world.cuts.emplace(name, "etcd");
    }
  }
  void expect_no_election() {
    world.run_for(10s);
    EXPECT_EQ(world.etcd.record.epoch, backup.record.epoch);
  }

  World world{GetParam(), 5};
  Machine& n0 = world.machines[0];
  Machine& n1 = world.machines[1];
  Machine& n2 = world.machines[2];
  RegistryState backup;
};

INSTANTIATE_TEST_SUITE_P(Seeds, GoingBack, testing::Values(1, 2, 3));

TEST_P(GoingBack, FormerVotersThatRestartElectNobodyThoughNoOneHasWarnedEtcd) {
  world.kill(n1);
  world.kill(n2);
  await_new_voters();
  cut_off_etcd({"n0", "n3", "n4"});
  world.etcd = backup;
  world.start(n1);
  world.start(n2);
  expect_no_election();
}

TEST_P(GoingBack, FormerVotersThatResumeAreStoppedByTheObjection) {
  n1.paused_until = n2.paused_until = world.now + 2 * kReplaceAfter + 6s;
  await_new_voters();
  world.etcd = backup;
  expect_no_election();
  EXPECT_TRUE(n1.process->protocol.record_went_back());
}

TEST_P(GoingBack, AnElectionAfterARestartOfAllHearsOfANewerRecord) {
  world.kill(n1);
  world.kill(n2);
  await_new_voters();
  for (const int node : {0, 3, 4}) {
    world.kill(world.machines[node]);
  }
  world.run_for(1s);
  world.replace_disk(n0, {});
  world.etcd = backup;
  cut_off_etcd({"n3", "n4"});
  std::ranges::for_each(world.machines, [&](Machine& machine) { world.start(machine); });
  expect_no_election();
  EXPECT_THAT(n1.process->protocol.obstacle(), HasSubstr("as after a restore"));
}

TEST_P(GoingBack, AReplicaWithLaterSavedLogStopsAnElectionOfOldDisks) {
  cut_off_etcd({"n0", "n1", "n2", "n3", "n4"});
  world.run_for(1s);
  const Records image = world.saved;
  world.run_for(3s);
  for (Machine* voter : {&n0, &n1, &n2}) {
    world.kill(*voter);
    world.replace_disk(*voter, image);
    world.start(*voter);
  }
  world.cuts.clear();
  expect_no_election();
  EXPECT_EQ(n0.process->protocol.obstacle(), kSavedLogMissing);
}

TEST_P(GoingBack, AReplicaThatIsDownDelaysAnElectionOnlyBriefly) {
  std::ranges::for_each(world.machines, [&](Machine& machine) { world.kill(machine); });
  for (Machine* voter : {&n0, &n1, &n2}) {
    world.start(*voter);
  }
  EXPECT_TRUE(world.run_until([&] { return world.primary(); }, kWaitForAbsent + 1500ms));
  EXPECT_THAT(world.etcd.record.voters, ElementsAre("n0", "n1", "n2"));
}

}  // namespace
}  // namespace baton::cluster::simulation
