// Voters and zones, in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/simulation/world.h"

namespace baton::cluster::simulation {
namespace {

// Two machines in each of three zones. The parameter is the seed.
class ThreeZones : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    world.zones = {{"n0", "a"}, {"n1", "b"}, {"n2", "c"}, {"n3", "a"}, {"n4", "b"}, {"n5", "c"}};
    world.run_for(4s);
  }
  void TearDown() override { EXPECT_EQ(world.violation, ""); }

  void cut_off(const std::string& zone) {
    for (const auto& [inside, its_zone] : world.zones) {
      for (const auto& [outside, other_zone] : world.zones) {
        if (its_zone == zone && other_zone != zone) {
          world.cuts.insert({{inside, outside}, {outside, inside}, {inside, "etcd"}});
        }
      }
    }
  }
  std::string voters_zones() {
    std::string zones;
    for (const std::string& voter : world.etcd.record.voters) {
      zones += world.zones.at(voter);
    }
    std::ranges::sort(zones);
    return zones;
  }
  std::string weakness() { return world.primary()->process->protocol.weakness(); }

  World world{GetParam(), 6};
};

INSTANTIATE_TEST_SUITE_P(Seeds, ThreeZones, testing::Values(1, 2, 3));

TEST_P(ThreeZones, ALostVoterIsReplacedFromItsOwnZone) {
  world.kill(world.machines[2]);
  world.run_for(13s);
  EXPECT_THAT(world.etcd.record.voters, testing::ElementsAre("n0", "n1", "n5"));
  EXPECT_EQ(weakness(), "");
}

TEST_P(ThreeZones, WithoutAZoneCommitsStayInTwoAndItGetsItsVoteBack) {
  for (const char* zone : {"c", "a", "b"}) {
    cut_off(zone);
    world.run_for(4s);
    const std::size_t saved = world.saved.size();
    world.run_for(1s);
    EXPECT_GT(world.saved.size(), saved) << zone;
    world.run_for(12s);
    ASSERT_NE(world.primary(), nullptr);
    EXPECT_THAT(weakness(), testing::EndsWith("would stop the cluster")) << zone;
    world.cuts.clear();
    world.run_for(12s);
    EXPECT_EQ(voters_zones(), "abc") << zone;
    EXPECT_EQ(weakness(), "");
  }
}

TEST_P(ThreeZones, AVoterBesideThePrimaryIsShownAndThenReplacedWithoutAPause) {
  world.zones["n1"] = "a";
  world.run_for(1s);
  EXPECT_THAT(weakness(), testing::EndsWith("could lose commits"));
  EXPECT_FALSE(world.run_until([this] { return world.primary() == nullptr; }, 8s));
  EXPECT_THAT(world.etcd.record.voters, testing::ElementsAre("n0", "n4", "n2"));
}

TEST_P(ThreeZones, NoVoteGoesBesideThePrimaryWhileCommitsAreSavedInTwoZones) {
  for (const int node : {2, 4, 5}) {
    world.kill(world.machines[node]);
  }
  world.run_for(30s);
  EXPECT_EQ(voters_zones(), "abc");
  world.kill(world.machines[1]);
  world.run_for(15s);
  EXPECT_TRUE(contains(world.etcd.record.voters, "n3"));
  EXPECT_NE(world.primary(), nullptr);
}

TEST_P(ThreeZones, ASlowPrimaryDoesNotHandOverToTwoVotersInOneZone) {
  cut_off("c");
  world.run_for(20s);
  ASSERT_EQ(voters_zones(), "abb");
  world.machines[0].link_delay *= 20;
  world.run_for(30s);
  EXPECT_EQ(world.etcd.record.primary, "n0");
}

}  // namespace
}  // namespace baton::cluster::simulation
