// A slow machine against plain overload, in simulated time.
#include <gmock/gmock.h>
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

  void expect_one_handover(Duration within = 8s, Duration then = 90s) {
    EXPECT_TRUE(
        world.run_until([this] { return world.primary() && world.primary() != first; }, within));
    world.run_for(then);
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

TEST_F(SlowPrimary, HandsOverIfItWasSlowFromTheStartOfItsTerm) {
  world.replicas_traffic = world.traffic;
  for (Duration Machine::* part : {&Machine::sync_time, &Machine::link_delay}) {
    Machine& heir = world.primary() == &world.machines[1] ? world.machines[2] : world.machines[1];
    const Duration usual = std::exchange(heir.*part, 20ms);
    world.run_for(3s);
    world.primary()->process->protocol.begin_switchover(heir.name);
    ASSERT_TRUE(world.run_until([&] { return world.primary() == &heir; }, 2s));
    first = &heir;
    epoch = world.etcd.record.epoch;
    expect_one_handover();
    heir.*part = usual;
  }
}

TEST_F(SlowPrimary, StaysIfItWasAFewMillisecondsAwayFromTheStartOfItsTerm) {
  Machine& heir = world.machines[1];
  heir.link_delay = 3ms;
  world.run_for(3s);
  first->process->protocol.begin_switchover(heir.name);
  epoch = successor(epoch);
  expect_none_in(2min);
}

TEST_F(SlowPrimary, StaysIfItWasOverloadedFromTheStartOfItsTerm) {
  world.queueing = 50ms;
  world.replicas_traffic = world.traffic;
  first->process->protocol.begin_switchover("n1");
  epoch = successor(epoch);
  expect_none_in(10min);
}

TEST_F(SlowPrimary, HandsOverIfItsLinkLosesPacketsAndSaysSo) {
  first->link_loss = 0.05;
  expect_one_handover(15s);
  EXPECT_THAT(first->process->protocol.complaint(), testing::HasSubstr("loses far more packets"));
  world.run_for(kMemoryOfSickness);
  EXPECT_EQ(first->process->protocol.complaint(), "");
}

TEST_F(SlowPrimary, HandsOverWithNoTrialIfLossHasHalvedItsTraffic) {
  first->link_loss = 0.05;
  world.traffic /= 3;
  world.dumping = true;
  expect_one_handover(15s);
}

TEST_F(SlowPrimary, StaysIfOnlyAVotersLinkLosesPackets) {
  world.machines[1].link_loss = 0.1;
  expect_none_in(10min);
}

TEST_F(SlowPrimary, StaysIfEveryLinkLosesPackets) {
  for (const double loss : {0.002, 0.005, 0.01, 0.05}) {
    for (Machine& machine : world.machines) {
      machine.link_loss = loss;
    }
    expect_none_in(10min);
  }
}

TEST_F(SlowPrimary, StaysIfItsFullLinkDropsPackets) {
  world.link_dropping = 0.05;
  expect_none_in(10min);
  world.dumping = true;
  expect_none_in(5min);
}

TEST_F(SlowPrimary, HandsOverIfAQuotaStopsIt) {
  first->cpu = {.share = 0.05, .stopped = 0.8};
  expect_one_handover();
  EXPECT_THAT(first->process->protocol.complaint(), testing::HasSubstr("so little CPU"));
}

TEST_F(SlowPrimary, HandsOverIfAnotherProgramTakesItsCores) {
  first->cpu = {.share = 0.15, .queued = 0.85};
  expect_one_handover();
}

TEST_F(SlowPrimary, StaysIfThatProgramTakesTheVotersCoresToo) {
  for (Machine& machine : world.machines) {
    machine.kernel = "the same";
  }
  first->cpu = {.share = 0.15, .queued = 0.85};
  expect_none_in(1min);
}

TEST_F(SlowPrimary, StaysIfItsLoadFillsItsCoresOrItsQuota) {
  first->cpu = {.share = 0.9, .stopped = 0.5, .queued = 0.9};
  expect_none_in(5min);
}

TEST_F(SlowPrimary, StaysIfAVoterIsStoppedAsOften) {
  first->stopped = world.machines[2].stopped = 0.8;
  expect_none_in(1min);
}

TEST_F(SlowPrimary, IsNotPassedAroundIfEachIsStarvedOnceItLeads) {
  for (Machine& machine : world.machines) {
    machine.cpu = {.share = 0.05, .stopped = 0.8};
  }
  expect_one_handover(8s, 3 * kMemoryOfSickness);
  EXPECT_THAT(world.primary()->process->protocol.complaint(), testing::HasSubstr("but it stays"));
}

TEST_F(SlowPrimary, HandsOverAgainIfItsSuccessorFallsSickLater) {
  first->cpu = {.share = 0.05, .stopped = 0.8};
  expect_one_handover();
  world.primary()->cpu = std::exchange(first->cpu, {});
  first = world.primary();
  epoch = world.etcd.record.epoch;
  expect_one_handover(kMemoryOfSickness);
}

TEST_F(SlowPrimary, HandsOverIfItsDiskIsQuickOnlyAfterEachRefill) {
  first->refill = 100ms;
  world.traffic /= 10;
  expect_one_handover();
  EXPECT_THAT(first->process->protocol.complaint(), testing::HasSubstr("its disk"));
}

TEST_F(SlowPrimary, StaysIfItsUsualTrafficUsesUpEachRefill) {
  first->refill = 100ms;
  expect_none_in(2min);
}

TEST_F(SlowPrimary, StaysIfAVotersDiskAwaitsRefillsToo) {
  first->refill = world.machines[2].refill = 100ms;
  world.traffic /= 10;
  expect_none_in(2min);
}

TEST_F(SlowPrimary, StaysIfItsVotersStandStillTogether) {
  world.machines[1].nap = world.machines[2].nap = 300ms;
  world.traffic /= 10;
  expect_none_in(2min);
  EXPECT_EQ(first->process->protocol.complaint(), "");
}

TEST_F(SlowPrimary, HandsOverToTheVoterThatIsWell) {
  world.machines[1].stopped = 0.6;
  first->link_loss = 0.05;
  expect_one_handover(15s);
  EXPECT_EQ(world.primary(), &world.machines[2]);
}

TEST_F(SlowPrimary, StaysIfNoVoterIsBetterOff) {
  world.machines[1].stopped = world.machines[2].stopped = 0.6;
  first->sync_time *= 10;
  expect_none_in(1min);
  EXPECT_THAT(first->process->protocol.complaint(), testing::HasSubstr("no voter is better off"));
}

TEST_F(SlowPrimary, HasTheLargerVoterForItsHeir) {
  world.machines[2].cores = 8;
  world.run_for(1s);
  EXPECT_EQ(first->process->protocol.begin_switchover(""), world.machines[2].name);
}

TEST(BestVote, AmongEqualLogsHealthComesFirstAndThenSize) {
  const Record record{.voters = {"a", "b", "c"}};
  const auto best = [&](Fitness a, Fitness b, Lsn end_of_a = {}) {
    return best_vote({{.name = "a", .tip = {.end = end_of_a}, .trusted = true, .fitness = a},
                      {.name = "b", .trusted = true, .fitness = b}},
                     record)
        .name;
  };
  EXPECT_EQ(best({.cores = 4}, {.cores = 8}), "b");
  EXPECT_EQ(best({.cores = 6}, {.cores = 8}), "a");
  EXPECT_EQ(best({}, {.cores = 8}), "a");
  EXPECT_EQ(best({.ails = true, .cores = 8}, {.cores = 4}), "b");
  EXPECT_EQ(best({.ails = true, .cores = 4}, {.cores = 8}, Lsn{1}), "a");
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
