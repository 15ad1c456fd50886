// Single situations, played in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "cluster/simulation/world.h"

namespace baton::cluster::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The parameter is the seed.
class Failover : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(resumes_within(1s));
    world.run_for(3s);
    ASSERT_EQ(world.primary(), &n0);
  }
  void TearDown() override { EXPECT_EQ(world.violation, ""); }

  bool resumes_within(Duration longest) {
    const Epoch before = world.etcd.record.epoch;
    const auto resumed = [&] { return world.etcd.record.epoch > before && world.primary(); };
    return world.run_until(resumed, longest).has_value();
  }
  bool keeps_saving_for(Duration duration) {
    const Epoch before = world.etcd.record.epoch;
    const auto interrupted = [&] { return world.primary() == nullptr; };
    const std::size_t saved = world.saved.size();
    return !world.run_until(interrupted, duration) && world.etcd.record.epoch == before &&
           world.saved.size() > saved;
  }
  void restart(Machine& machine, std::optional<Records> disk = std::nullopt) {
    world.kill(machine);
    if (disk) {
      world.replace_disk(machine, *disk);
    }
    world.start(machine);
  }
  void cut_off_etcd() {
    for (const Machine& machine : world.machines) {
      world.cuts.emplace(machine.name, "etcd");
    }
  }
  static std::string obstacle(const Machine& machine) {
    return machine.process->protocol.obstacle();
  }

  World world{GetParam(), 4};
  Machine& n0 = world.machines[0];
  Machine& n1 = world.machines[1];
  Machine& n2 = world.machines[2];
  Machine& spare = world.machines[3];
};

INSTANTIATE_TEST_SUITE_P(Seeds, Failover, testing::Values(1, 2, 3));

TEST_P(Failover, AKilledPrimaryIsReplacedWithinASecondAndReplicasKeepServing) {
  world.kill(n0);
  const auto stopped_serving = [&] {
    return !n1.process->orders.serve || !n2.process->orders.serve || !spare.process->orders.serve;
  };
  EXPECT_FALSE(world.run_until(stopped_serving, 1s));
  EXPECT_NE(world.primary(), nullptr);
}

TEST_P(Failover, ALeadOfIdsReachesEtcdWithoutAPauseInWrites) {
  world.skipping_ids = true;
  EXPECT_TRUE(keeps_saving_for(7s));
  EXPECT_GE(world.etcd.record.id_lead, 4U);
}

TEST_P(Failover, APausedPrimaryIsReplacedWithinThreeSecondsAndRejoins) {
  n0.paused_until = world.now + 5s;
  EXPECT_TRUE(resumes_within(3s));
  EXPECT_TRUE(keeps_saving_for(5s));
  EXPECT_TRUE(n0.process->orders.serve);
  EXPECT_FALSE(n0.process->duty.lead);
}

TEST_P(Failover, APrimaryThatHearsNobodyIsReplacedWithinThreeSeconds) {
  world.cuts = {{"n1", "n0"}, {"n2", "n0"}, {"etcd", "n0"}};
  EXPECT_TRUE(resumes_within(3s));
  EXPECT_FALSE(n0.process->orders.serve);
}

TEST_P(Failover, AFirewallThatRejectsDoesNotCutThePromisesShort) {
  world.cuts_reject = true;
  world.cuts = {{"n1", "n0"}, {"n2", "n0"}, {"n0", "n1"}, {"n0", "n2"}, {"n0", "etcd"}};
  EXPECT_TRUE(resumes_within(1s));
  world.run_for(1s);
}

TEST_P(Failover, APrimaryWithAHungDiskIsReplaced) {
  n0.disk_hung_until = world.now + 1h;
  EXPECT_TRUE(resumes_within(kStallLimit + 1s));
}

TEST_P(Failover, AStallOfEveryDiskEndsNoSession) {
  for (Machine& machine : world.machines) {
    machine.disk_hung_until = world.now + 3 * kStallLimit;
  }
  EXPECT_TRUE(keeps_saving_for(4 * kStallLimit));
}

TEST_P(Failover, APrimaryWithAFullDiskHandsOverOnlyToVotersWithRoom) {
  n1.disk_full_until = world.now + 10s;
  n2.disk_full_until = world.now + 5s;
  world.run_for(1s);
  EXPECT_TRUE(n0.process->orders.voters_full);
  n0.disk_full_until = world.now + 1h;
  EXPECT_TRUE(keeps_saving_for(8s));
  EXPECT_FALSE(n0.process->orders.voters_full);
  EXPECT_TRUE(resumes_within(2s));
  EXPECT_NE(world.primary(), &n0);
}

TEST_P(Failover, EachPrimaryTellsTheNextWhichReplicasHaveLapsed) {
  n0.process->lapsed = {"gone"};
  for (int failovers = 0; failovers < 2; ++failovers) {
    world.run_for(2s);
    restart(*world.primary());
    ASSERT_TRUE(resumes_within(2s));
    EXPECT_THAT(world.primary()->process->lapsed, ElementsAre("gone"));
  }
}

TEST_P(Failover, AReplicaThatReturnsIsPromisedNothingUntilEveryVoterKnows) {
  n0.process->lapsed = {"back"};
  world.run_for(1s);
  world.cuts = {{"n0", "n2"}};
  n0.process->lapsed.clear();
  world.run_for(1s);
  EXPECT_THAT(n0.process->orders.thought_lapsed, ElementsAre("back"));
  world.run_for(kSilenceLimit);  // It does not wait for ever for one that cannot hear.
  EXPECT_THAT(n0.process->orders.thought_lapsed, ElementsAre());
}

TEST_P(Failover, AJumpOfAnyClockDeposesNobody) {
  for (Machine* machine : {&n1, &n2, &n0}) {
    machine->clock_jumps += 1h;
  }
  EXPECT_FALSE(resumes_within(10s));
  EXPECT_EQ(world.primary(), &n0);
}

TEST_P(Failover, AJumpOfTheVotersClocksDoesNotEndTheirPromises) {
  world.cuts = {{"n1", "n0"}, {"n2", "n0"}, {"etcd", "n0"}, {"n0", "n2"}};
  n1.clock_jumps = n2.clock_jumps = 1h;
  Record& record = world.etcd.record;
  record = {record.revision + 1, successor(record.epoch), "n1", n1.last_incarnation, record.voters};
  EXPECT_TRUE(world.run_until([&] { return world.primary(); }, 5s));
}

TEST_P(Failover, ANewPrimaryMayTakeLongToReplayItsLog) {
  world.run_for(30s);
  for (Machine* machine : {&n0, &n1, &n2}) {
    machine->replayed_per_tick = 1;
    restart(*machine);
  }
  EXPECT_FALSE(resumes_within(4 * kStallLimit));
  EXPECT_TRUE(world.run_until([&] { return world.primary(); }, 60s));
  EXPECT_EQ(world.etcd.record.epoch, Epoch{2});
}

TEST_P(Failover, OfTwoEqualLogsTheOneWithLessToReplayIsElected) {
  n1.replayed_per_tick = 0;
  world.run_for(1s);
  n0.replayed_per_tick = 0;
  n0.process->replayed = 0;  // Which stops its writes.
  world.run_for(1s);
  world.kill(n0);
  EXPECT_TRUE(resumes_within(1s));
  EXPECT_EQ(world.primary(), &n2);
}

TEST_P(Failover, AnIdleClusterKeepsItsLeaseAndFailsOverAsQuickly) {
  world.writing = false;
  world.run_for(2s);
  EXPECT_FALSE(world.run_until([&] { return world.primary() != &n0; }, 10s));
  const std::uint64_t beacons = world.beacons;
  world.run_for(3s);
  EXPECT_LE(world.beacons - beacons, 3 * (1 + 3300ms / kQuietBeaconInterval));
  world.kill(n0);
  EXPECT_TRUE(resumes_within(1s));
}

TEST_P(Failover, OneVoterAloneCannotDeposeThePrimary) {
  world.cuts = {{"n0", "n1"}, {"n1", "n0"}};
  EXPECT_TRUE(keeps_saving_for(30s));
}

TEST_P(Failover, PausingEveryNodeAtOnceDeposesNobody) {
  for (Machine& machine : world.machines) {
    machine.paused_until = world.now + 20s;
  }
  EXPECT_FALSE(resumes_within(30s));
  EXPECT_EQ(world.primary(), &n0);
}

TEST_P(Failover, WithoutEtcdCommitsGoOnButARestartedVoterWaits) {
  cut_off_etcd();
  restart(n1);
  EXPECT_TRUE(keeps_saving_for(5s));
  EXPECT_FALSE(n1.process->trusted);
}

TEST_P(Failover, WithoutEtcdAVoterThatWasAwayCountsAgainWhenItReturns) {
  cut_off_etcd();
  n1.paused_until = world.now + 2 * kReplaceAfter;
  world.run_for(3 * kReplaceAfter);
  world.kill(n2);
  EXPECT_TRUE(keeps_saving_for(10s));
}

TEST_P(Failover, AReplacementThatBeginsAsEtcdGoesAwayIsCalledOff) {
  n1.paused_until = world.now + kReplaceAfter + 2s;
  ASSERT_TRUE(world.run_until([&] { return n0.process->orders.counted.size() == 1; }, 12s));
  cut_off_etcd();
  world.run_for(5s);
  world.kill(n2);
  EXPECT_TRUE(keeps_saving_for(10s));
}

TEST_P(Failover, WithoutEtcdADamagedPrimaryDoesNotKeepTryingToHandOver) {
  cut_off_etcd();
  world.run_for(2s);
  n0.log_is_damaged = true;
  EXPECT_TRUE(keeps_saving_for(10s));
  world.cuts.clear();
  EXPECT_TRUE(resumes_within(3s));
}

TEST(Handover, UnderARemadeRecordItTellsTheHeirUntilAPrimaryHasOpened) {
  const Record remade{
      .epoch = Epoch{2001}, .primary = "n0", .voters = {"n0", "n1", "n2"}, .spent = Epoch{2000}};
  for (const bool is_open : {false, true}) {
    const Facts facts{.open = is_open, .followers = {{"n1", Lsn{}}}};
    Tenure tenure(remade, 0s);
    tenure.step(facts, true, 0s);
    ASSERT_TRUE(tenure.begin_switchover("n1", Incarnation{1}, 0s));
    tenure.step(facts, true, 1s);
    tenure.step(facts, true, 2s);
    EXPECT_EQ(tenure.proposal().value().spent, is_open ? Epoch{} : remade.spent);
  }
}

TEST_P(Failover, ADamagedPrimaryHandsOverOnceAndToTheSoundVoter) {
  n1.log_is_damaged = true;
  world.run_for(1s);
  EXPECT_THROW(n0.process->protocol.begin_switchover("n1"), SqlError);
  const Epoch before = world.etcd.record.epoch;
  n0.log_is_damaged = true;
  world.run_for(3s);
  EXPECT_EQ(world.etcd.record.epoch, successor(before));
  ASSERT_EQ(world.primary(), &n2);
  EXPECT_TRUE(n2.process->orders.replace_damaged);
}

TEST_P(Failover, IfEveryVoterIsDamagedThePrimaryStaysUntilOneHasBeenCopied) {
  n1.log_is_damaged = n2.log_is_damaged = true;
  world.run_for(1s);
  n0.log_is_damaged = true;
  ASSERT_TRUE(keeps_saving_for(3s));
  EXPECT_TRUE(n0.process->orders.replace_damaged);
  n2.log_is_damaged = false;
  EXPECT_TRUE(resumes_within(3s));
  EXPECT_EQ(world.primary(), &n2);
}

TEST_P(Failover, ADamagedPrimaryStaysUntilItsFolderWouldOpenAgain) {
  n0.log_is_damaged = n0.needs_damaged_log = true;
  ASSERT_TRUE(keeps_saving_for(3s));
  EXPECT_FALSE(n0.process->orders.replace_damaged);
  EXPECT_THROW(n0.process->protocol.begin_switchover(""), SqlError);
  n0.needs_damaged_log = false;
  EXPECT_TRUE(resumes_within(3s));
}

TEST_P(Failover, NoVoterMayDropItsDataDuringASwitchover) {
  EXPECT_TRUE(n0.process->orders.replace_damaged);
  n0.process->protocol.begin_switchover("n2");
  const auto spares_n1 = [&] {
    const Orders& orders = n0.process->orders;
    return orders.replace_damaged && !contains(orders.counted, "n1");
  };
  EXPECT_FALSE(world.run_until(spares_n1, 1s));
  EXPECT_EQ(world.primary(), &n2);
}

TEST_P(Failover, VotersKeepAsMuchLogAsThePrimaryUntilOneHasTakenOver) {
  n0.oldest_log = Lsn{5000};
  world.run_for(1s);
  EXPECT_EQ(spare.process->orders.keep_log_from, std::nullopt);
  world.kill(n0);
  const auto lets_go_early = [&] {
    return std::ranges::any_of(std::array{&n1, &n2}, [](const Machine* voter) {
      const std::optional<Lsn> from = voter->process->orders.keep_log_from;
      return !voter->process->duty.lead && (!from || *from > Lsn{5000});
    });
  };
  EXPECT_FALSE(world.run_until(lets_go_early, 2s));
  ASSERT_NE(world.primary(), nullptr);
  EXPECT_EQ(world.primary()->process->orders.keep_log_from, std::nullopt);
}

TEST_P(Failover, TheBestLogIsElectedEvenIfItCannotReachEtcd) {
  world.cuts = {{"n0", "n1"}, {"n2", "etcd"}};
  world.run_for(1s);
  world.kill(n0);
  EXPECT_TRUE(resumes_within(3s));
  EXPECT_EQ(world.primary(), &n2);
}

TEST_P(Failover, APrimaryThatLostBothVotersCarriesOnWhenOneReturns) {
  world.kill(n1);
  world.kill(n2);
  world.run_for(5s);
  EXPECT_FALSE(n0.process->orders.serve);
  world.start(n2);
  world.run_for(1s);
  EXPECT_TRUE(keeps_saving_for(1s));
}

TEST_P(Failover, ARestartedVoterMakesAMajorityIfItsLogReachesItsReceipt) {
  world.kill(n0);
  restart(n1);
  restart(n1);
  EXPECT_TRUE(resumes_within(3s));
}

TEST_P(Failover, SoDoesARestartedPrimary) {
  world.kill(n1);
  restart(n0);
  EXPECT_TRUE(resumes_within(3s));
}

TEST_P(Failover, AVoterWhoseLogEndsJustBeforeItsReceiptDoesNot) {
  world.kill(n0);
  restart(n1, Records(n1.log.begin(), n1.log.begin() + n1.durable - 1));
  EXPECT_FALSE(resumes_within(20s));
  EXPECT_THAT(obstacle(n2), HasSubstr("needs n0 too"));
}

TEST_P(Failover, NorDoTwoThatHaveBothRestarted) {
  world.kill(n0);
  restart(n1);
  restart(n2);
  EXPECT_FALSE(resumes_within(20s));
}

TEST_P(Failover, AVoterThatLostPowerDoesNotMakeAMajority) {
  world.kill(n0);
  n1.powered = false;
  restart(n1);
  EXPECT_FALSE(resumes_within(20s));
  EXPECT_THAT(obstacle(n2), HasSubstr("needs n0 too"));
  world.start(n0);
  EXPECT_TRUE(resumes_within(1s));
}

TEST_P(Failover, AllRestartWithOneEmptyDisk) {
  restart(n0, Records{});
  restart(n1);
  restart(n2);
  EXPECT_TRUE(resumes_within(1s));
}

TEST_P(Failover, TwoEmptyDisksNeedAnOperator) {
  restart(n0, Records{});
  restart(n1, Records{});
  restart(n2);
  EXPECT_FALSE(resumes_within(20s));
  EXPECT_THAT(obstacle(n2), HasSubstr("baton recover"));
  world.saved.resize(std::min(world.saved.size(), n2.log.size()));  // The loss that is accepted.
  world.kill(spare);
  for (Machine* voter : {&n0, &n1, &n2}) {
    voter->process->protocol.vouch({"n2"});
  }
  EXPECT_TRUE(resumes_within(2s));
  EXPECT_EQ(world.primary(), &n2);
}

TEST_P(Failover, AnOperatorsWordDoesNotOutlastALongPause) {
  restart(n0, Records{});
  restart(n1, Records{});
  restart(n2);
  EXPECT_FALSE(resumes_within(5s));
  world.saved.resize(std::min(world.saved.size(), n2.log.size()));
  world.kill(spare);
  n0.process->protocol.vouch({"n2"});
  n0.paused_until = world.now + 60s;
  const Epoch before = world.etcd.record.epoch;
  EXPECT_FALSE(resumes_within(80s));
  EXPECT_EQ(world.etcd.record.epoch, before);
}

TEST_P(Failover, ThreeOldDisksAreRefused) {
  const Records old = world.saved;
  world.run_for(3s);
  for (Machine* machine : {&n0, &n1, &n2}) {
    restart(*machine, old);
  }
  EXPECT_FALSE(resumes_within(20s));
  EXPECT_THAT(obstacle(n0), HasSubstr("ends before a position that was saved"));
}

TEST_P(Failover, AnEtcdThatWasRestoredFromABackupIsRefused) {
  const RegistryState backup = world.etcd;
  restart(n0);
  ASSERT_TRUE(resumes_within(3s));
  std::ranges::for_each(world.machines, [&](Machine& machine) { world.kill(machine); });
  world.run_for(1s);
  world.etcd = backup;
  std::ranges::for_each(world.machines, [&](Machine& machine) { world.start(machine); });
  EXPECT_FALSE(resumes_within(20s));
  EXPECT_THAT(obstacle(n0), HasSubstr("older than the logs"));
}

TEST_P(Failover, EveryNodeNoticesAnEtcdThatIsRestoredWhileItRuns) {
  const RegistryState backup = world.etcd;
  restart(n0);
  ASSERT_TRUE(resumes_within(3s));
  EXPECT_TRUE(keeps_saving_for(3s));
  const auto notices = [](const Machine& each) {
    return each.process->protocol.record_went_back();
  };
  EXPECT_TRUE(std::ranges::none_of(world.machines, notices));
  world.etcd = backup;
  world.run_for(3s);
  EXPECT_TRUE(std::ranges::all_of(world.machines, notices));
}

TEST_P(Failover, ThePrimarySaysWhichVoterAnElectionWouldLack) {
  world.run_for(1s);
  EXPECT_EQ(n0.process->protocol.weakness(), "");
  world.kill(n1);
  world.run_for(1s);
  EXPECT_THAT(n0.process->protocol.weakness(), HasSubstr("n1"));
}

TEST_P(Failover, ThePrimarySaysWhatElseWouldStopAnElection) {
  const auto weakness_after = [&](Duration duration) {
    world.run_for(duration);
    return n0.process->protocol.weakness();
  };
  n1.disk_hung_until = world.now + kLagLimit + 1s;
  EXPECT_THAT(weakness_after(kLagLimit + 500ms), HasSubstr("n1, whose disk"));
  EXPECT_EQ(weakness_after(2s), "");
  n2.disk_full_until = world.now + 1s;
  EXPECT_THAT(weakness_after(500ms), HasSubstr("n2, whose disk"));
  world.cuts = {{"n2", "n1"}};
  EXPECT_EQ(weakness_after(3s), "n1 does not hear from n2");
  world.cuts = {{"n1", "etcd"}, {"n2", "etcd"}};
  EXPECT_THAT(weakness_after(3s), HasSubstr("can reach etcd"));
  world.cuts.clear();
  EXPECT_EQ(weakness_after(3s), "");
}

TEST_P(Failover, ADeadVoterIsReplacedAndItsSuccessorCanVote) {
  world.kill(n1);
  EXPECT_TRUE(keeps_saving_for(kReplaceAfter + 3s));
  EXPECT_THAT(world.etcd.record.voters, ElementsAre("n0", "n3", "n2"));
  world.kill(n0);
  EXPECT_TRUE(resumes_within(1s));
}

TEST_P(Failover, ASwitchoverReachesItsTargetWithinHalfASecond) {
  EXPECT_THROW(n0.process->protocol.begin_switchover("n3"), SqlError);
  EXPECT_THROW(n1.process->protocol.begin_switchover("n2"), SqlError);
  EXPECT_EQ(n0.process->protocol.begin_switchover("n2"), "n2");
  EXPECT_TRUE(resumes_within(500ms));
  EXPECT_EQ(world.primary(), &n2);
}

TEST_P(Failover, ASwitchoverPassesOverAVoterThatIsStopping) {
  n1.process->stopping = true;
  world.run_for(100ms);
  EXPECT_THROW(n0.process->protocol.begin_switchover("n1"), SqlError);
  EXPECT_EQ(n0.process->protocol.begin_switchover(""), "n2");
  EXPECT_TRUE(resumes_within(500ms));
  EXPECT_EQ(world.primary(), &n2);
}

TEST_P(Failover, ASwitchoverTurnsToTheOtherVoterIfItsChoiceBeginsToStop) {
  const bool chose_n1 = n0.process->protocol.begin_switchover("") == "n1";
  (chose_n1 ? n1 : n2).process->stopping = true;
  (chose_n1 ? n1 : n2).disk_hung_until = world.now + 100ms;
  EXPECT_TRUE(resumes_within(1s));
  EXPECT_EQ(world.primary(), chose_n1 ? &n2 : &n1);
}

TEST_P(Failover, ASwitchoverIsCalledOffIfItsNamedTargetIsGone) {
  n0.process->protocol.begin_switchover("n1");
  world.kill(n1);
  n0.process->streams.erase("n1");
  world.run_for(100ms);
  EXPECT_TRUE(keeps_saving_for(200ms));
  EXPECT_TRUE(keeps_saving_for(4s));
}

TEST_P(Failover, AmongEqualLogsAVoterThatStaysIsElected) {
  world.writing = false;
  n1.process->stopping = true;
  world.run_for(1s);
  world.kill(n0);
  EXPECT_TRUE(resumes_within(1s));
  EXPECT_EQ(world.primary(), &n2);
}

TEST_P(Failover, VotersThatAreAllStoppingElectNobody) {
  n1.process->stopping = n2.process->stopping = true;
  world.run_for(100ms);
  world.kill(n0);
  EXPECT_FALSE(resumes_within(5s));
}

TEST_P(Failover, ASwitchoverWithoutEtcdOnlyPausesThePrimary) {
  cut_off_etcd();
  n0.process->protocol.begin_switchover("n2");
  world.run_for(100ms);
  EXPECT_EQ(world.primary(), nullptr);
  world.run_for(400ms);
  EXPECT_TRUE(keeps_saving_for(5s));
  EXPECT_THAT(n0.process->orders.counted, ElementsAre("n1", "n2"));
}

TEST(Protocol, ARestartedNodeTakesNoEpochFromAPeerBeforeItHasReadEtcd) {
  const Deadline now = Deadline(1h);
  const Record stale{.revision = 5, .epoch = Epoch{1}, .primary = "n0", .voters = {"n0", "n1"}};
  Protocol protocol("n1", Incarnation{7}, now);
  protocol.on_beacon({.from = "n0", .sequence = 1, .record = stale, .stance = Stance::kLeading},
                     now);
  EXPECT_EQ(protocol.step({}, now).duty, Duty{});
}

}  // namespace
}  // namespace baton::cluster::simulation
