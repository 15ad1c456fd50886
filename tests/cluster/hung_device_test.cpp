// A data device that hangs while the log's device works, in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/simulation/world.h"

namespace baton::cluster::simulation {
namespace {

class HungDataDevice : public testing::Test {
 protected:
  void SetUp() override { world.run_for(4s); }
  void TearDown() override { EXPECT_EQ(world.violation, ""); }

  void hang(int node) { world.machines[node].data_device_hung_since = world.now; }
  Protocol& first() { return world.machines[0].process->protocol; }

  World world{1, 4};
};

TEST_F(HungDataDevice, APrimaryIsReplaced) {
  hang(0);
  world.run_for(kStallLimit + 2s);
  ASSERT_NE(world.primary(), nullptr);
  EXPECT_NE(world.primary()->name, "n0");
}

TEST_F(HungDataDevice, APrimaryStaysAndSaysSoIfNoSuccessorCouldBeElected) {
  hang(0);
  world.run_for(1s);
  hang(1);
  hang(2);
  EXPECT_FALSE(world.run_until([this] { return world.primary() == nullptr; }, 9s));
  EXPECT_THAT(first().weakness(), testing::HasSubstr("data device"));
}

TEST_F(HungDataDevice, AVoterIsNoProtectionAndNoHeirAndIsReplaced) {
  hang(1);
  world.run_for(kStallLimit + 1s);
  EXPECT_THAT(first().weakness(), testing::HasSubstr("n1"));
  EXPECT_ANY_THROW(first().begin_switchover("n1"));
  world.run_for(kReplaceAfter);
  EXPECT_THAT(world.etcd.record.voters, testing::ElementsAre("n0", "n3", "n2"));
}

}  // namespace
}  // namespace baton::cluster::simulation
