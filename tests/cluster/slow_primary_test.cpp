// A slow machine against plain overload, in simulated time.
#include <gtest/gtest.h>

#include "cluster/simulation/world.h"

namespace baton::cluster::simulation {
namespace {

class SlowPrimary : public testing::Test {
 protected:
  void SetUp() override {
    world.run_for(10s);
    first = world.primary();
    epoch = world.etcd.record.epoch;
  }
  void TearDown() override { EXPECT_EQ(world.violation, ""); }

  void expect_one_handover() {
    EXPECT_TRUE(
        world.run_until([this] { return world.primary() && world.primary() != first; }, 8s));
    world.run_for(90s);
    EXPECT_EQ(world.etcd.record.epoch, successor(epoch));
  }
  void expect_none_in(Duration time) {
    world.run_for(time);
    EXPECT_EQ(world.etcd.record.epoch, epoch);
  }
  void expect_none_however_slowly_it_drains() {
    for (Duration draining = 0ms; draining < 1s; draining += 90ms) {
      world.dumping = true;
      ASSERT_TRUE(world.run_until([this] { return world.primary() == nullptr; }, 2min));
      world.run_for(draining);
      world.dumping = false;
      expect_none_in(2s);
    }
  }

  World world{1, 3};
  Machine* first = nullptr;
  Epoch epoch{};
};

TEST_F(SlowPrimary, HandsOverIfItsDiskIsTenTimesSlower) {
  first->sync_time *= 10;
  expect_one_handover();
}

TEST_F(SlowPrimary, HandsOverIfItsLinkIsTenTimesSlower) {
  first->link_delay *= 10;
  expect_one_handover();
}

TEST_F(SlowPrimary, HandsOverOnceIfItQueuesAtATenthOfItsUsualTraffic) {
  world.queueing = 50ms;
  world.traffic /= 10;
  expect_one_handover();
}

TEST_F(SlowPrimary, HandsOverUnderARisingLoadThatItsVotersCarryToo) {
  first->sync_time *= 10;
  world.replicas_traffic = world.traffic *= 2;
  expect_one_handover();
}

TEST_F(SlowPrimary, HandsOverIfItsLinkSlowsJustAsTheLoadRises) {
  first->link_delay *= 10;
  world.traffic *= 2;
  expect_one_handover();
}

TEST_F(SlowPrimary, HandsOverSoonAfterPassingATrialByLuck) {
  first->sync_time *= 10;
  ASSERT_TRUE(world.run_until([this] { return world.primary() == nullptr; }, 8s));
  const Duration slow = std::exchange(first->sync_time, world.machines[1].sync_time);
  expect_none_in(100ms);
  first->sync_time = slow;
  expect_one_handover();
}

TEST_F(SlowPrimary, StaysIfAVoterIsAsSlow) {
  first->sync_time = world.machines[1].sync_time = 5ms;
  expect_none_in(30s);
}

TEST_F(SlowPrimary, StaysIfOnlyAVotersLinkIsSlow) {
  world.machines[1].link_delay = 20ms;
  expect_none_in(30s);
}

TEST_F(SlowPrimary, StaysIfTheVotersHaveOnlyBecomeQuicker) {
  for (Machine& machine : world.machines) {
    machine.link_delay = 3ms;
  }
  first->process->protocol.begin_switchover("n1");
  world.run_for(5s);
  epoch = world.etcd.record.epoch;
  first->link_delay = world.machines[2].link_delay = 50us;
  expect_none_in(30s);
}

TEST_F(SlowPrimary, StaysThroughShortSpells) {
  for (int spell = 0; spell < 10; ++spell) {
    const Duration usual = std::exchange(first->sync_time, 20ms);
    world.run_for(4s);
    first->sync_time = usual;
    expect_none_in(200ms);
  }
}

TEST_F(SlowPrimary, StaysThroughAnHourOfOverloadAndHoldsNoStatementBack) {
  world.queueing = 50ms;
  world.traffic *= 2;
  EXPECT_FALSE(world.run_until([this] { return world.primary() != first; }, 1h));
}

TEST_F(SlowPrimary, StaysThroughAnHourInWhichStatementsFillItsLink) {
  world.link_queueing = 50ms;
  world.traffic *= 2;
  expect_none_in(1h);
}

TEST_F(SlowPrimary, StaysWhileADumpFillsItsLink) {
  world.link_queueing = 50ms;
  world.traffic *= 2;
  world.dumping = true;
  expect_none_in(5min);
}

TEST_F(SlowPrimary, StaysIfItsLinkIsFullAtItsUsualTrafficAndSlowToDrain) {
  world.link_queueing = 50ms;
  expect_none_however_slowly_it_drains();
}

TEST_F(SlowPrimary, StaysIfItsDiskIsFullOfReadsAtItsUsualTrafficAndSlowToDrain) {
  world.queueing = 50ms;
  expect_none_however_slowly_it_drains();
}

TEST_F(SlowPrimary, StaysIfItsLoadIsJustPastItsLimit) {
  world.queueing = 50ms;
  expect_none_in(5min);
}

TEST(SlowWatch, SyncsOfSecondsCountForAsLongAsTheyTake) {
  SlowWatch watch;
  const SlowWatch::Voters voters{.time = 300us};
  for (Duration now = 0s; now <= 3s; now += 50ms) {
    watch.step(300us, {}, voters, now);
  }
  for (Duration now = 3050ms; now < 10s; now += 50ms) {
    watch.step(now % 3s == 0s ? std::optional<Duration>(3s) : std::nullopt, {}, voters, now);
  }
  EXPECT_TRUE(watch.is_slow());
}

}  // namespace
}  // namespace baton::cluster::simulation
