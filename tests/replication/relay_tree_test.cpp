// The primary's choice of parents, with replicas that do as they are told and a clock of our own.
#include "replication/relay_tree.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

namespace baton::replication {
namespace {

using namespace std::chrono_literals;

constexpr Lsn kOld{100};
constexpr Lsn kRecent{200};

class Placing : public testing::Test {
 protected:
  struct Replica {
    Peer peer;
    std::optional<RelayTree::Place> place;
    Lsn oldest = kOld;
    bool alive = true;
    bool ready = true;
    Duration round_trip = 1ms;
  };

  Replica& add(const std::string& name, const std::string& host = "here") {
    return replicas[name] = {.peer = {.name = name, .address = {.host = host}}};
  }
  bool ask(Replica& replica, std::optional<Lsn> from = kRecent) {
    replica.place = tree.place(replica.peer, from, primary, now);
    return replica.place.has_value();
  }
  bool report(const Replica& replica) {
    return tree.hear({.name = replica.peer.name,
                      .stamp = {.placement = replica.place->placement},
                      .oldest = replica.oldest,
                      .ready = replica.ready,
                      .echo = now.time_since_epoch() - replica.round_trip},
                     now);
  }
  Replica& join(const std::string& name, const std::string& host = "here") {
    Replica& replica = add(name, host);
    EXPECT_TRUE(ask(replica));
    report(replica);
    return replica;
  }
  void join_many(int hosts, int on_each) {
    for (int i = 0; i < hosts * on_each; ++i) {
      join(fmt::format("r{}", i), fmt::format("host{}", i % hosts));
    }
  }
  // Zero if no log reaches it.
  std::size_t depth(const Replica& replica) const {
    std::size_t depth = 0;
    for (const Replica* each = &replica; each->alive && each->place;) {
      if (++depth > replicas.size()) {
        ADD_FAILURE() << replica.peer.name << " is in a loop";
        break;
      }
      if (each->place->relay.name.empty()) {
        return depth;
      }
      each = &replicas.at(each->place->relay.name);
    }
    return 0;
  }
  // Orphans ask again, and whoever has a path reports.
  void pass(Duration time) {
    now += time;
    for (auto& [name, replica] : replicas) {
      const bool orphan =
          !replica.place || replica.place->guest ||
          (!replica.place->relay.name.empty() && !replicas.at(replica.place->relay.name).alive);
      if (replica.alive && orphan) {
        ask(replica);
      }
      if (depth(replica) != 0) {
        report(replica);
      }
    }
  }
  void expect_sound_tree(std::size_t most_depth) const {
    std::map<std::string, std::size_t> children;
    for (const auto& [name, replica] : replicas) {
      if (replica.alive) {
        ASSERT_NE(depth(replica), 0) << name;
        ASSERT_LE(depth(replica), most_depth) << name;
        const std::string& parent = replica.place->relay.name;
        ASSERT_LE(++children[parent], parent.empty() ? kRoots : kFanOut) << parent;
      }
    }
  }

  Deadline now = Deadline{} + 1h;
  RelayTree tree{now};
  RelayTree::Primary primary{.oldest = kOld};
  std::map<std::string, Replica> replicas;
};

class PlacingBorrowers : public Placing {
 protected:
  Replica& add_borrower(const std::string& name) {
    Replica& replica = add(name);
    replica.peer.whole = replica.peer.may_vote = false;
    replica.peer.borrows = true;
    replica.oldest = kRecent;
    return replica;
  }
  void join_borrowers(int count) {
    for (int each = 0; each < count; ++each) {
      Replica& replica = add_borrower(fmt::format("b{}", each));
      ASSERT_TRUE(ask(replica, std::nullopt));
      EXPECT_TRUE(replica.place->copy && !replica.place->guest);
      report(replica);
    }
  }
};

TEST_F(PlacingBorrowers, TheyStartAtTheirParentsInAShallowTree) {
  join_borrowers(140);
  expect_sound_tree(3);
}

TEST_F(PlacingBorrowers, TheyTakeNoSeatThatAFullCopyNeeds) {
  join("first");
  join("second");
  join_borrowers(100);
  for (int each = 0; each < 4; ++each) {
    EXPECT_FALSE(join(fmt::format("late{}", each)).place->guest);
  }
}

TEST_F(PlacingBorrowers, TheyFeedNoOtherKind) {
  join_borrowers(2);
  for (int each = 0; each < 12; ++each) {
    Replica& other = add(fmt::format("o{}", each));
    other.peer.may_vote = false;
    other.peer.whole = each % 2 == 0;
    ASSERT_TRUE(ask(other));
    EXPECT_FALSE(other.place->relay.borrows);
    report(other);
  }
  Replica& empty = add("empty");
  empty.peer.may_vote = false;
  ASSERT_TRUE(ask(empty, std::nullopt));
  EXPECT_TRUE(empty.place->relay.whole && !empty.place->relay.name.empty());
}

TEST_F(PlacingBorrowers, OneThatIsBehindThemAllCatchesUpFromALogOnDiskAndSparesThePrimary) {
  tree.set_voters({"voter"});
  join("voter");
  join_borrowers(3);
  for (const auto& [name, host] : {std::pair{"x", "voter"}, {"y", "voter"}, {"z", ""}}) {
    Replica& late = add_borrower(name);
    ASSERT_TRUE(ask(late, kOld));
    EXPECT_TRUE(late.place->guest && !late.place->copy);
    EXPECT_EQ(late.place->relay.name, host);
  }
}

TEST_F(Placing, ARelayIsSlowOnlyIfItsOwnRoundTripsHaveStayedLong) {
  using Names = std::vector<std::string>;
  join_many(1, 3);
  const std::string parent = replicas["r2"].place->relay.name;
  const auto slow_after = [this](Duration time) {
    for (const Deadline end = now + time; now < end;) {
      pass(100ms);
    }
    return tree.slow(now);
  };
  replicas[parent].round_trip = replicas["r2"].round_trip = 50ms;
  EXPECT_EQ(slow_after(1s), Names{});
  EXPECT_EQ(slow_after(2s), Names{parent});
  replicas["r0"].round_trip = replicas["r1"].round_trip = 50ms;
  EXPECT_EQ(slow_after(3s), Names{});
  replicas["r0"].round_trip = replicas["r1"].round_trip = 1ms;
  EXPECT_EQ(slow_after(100ms), Names{"r2"});
  EXPECT_EQ(slow_after(11min), Names{});
}

TEST_F(Placing, AThousandReplicasGetABoundedTreeThatEntersEachMachineOnce) {
  join_many(50, 20);
  expect_sound_tree(6);
  const auto crosses = [](const auto& entry) {
    return entry.second.place->relay.address.host != entry.second.peer.address.host;
  };
  // Here the roots are full before their own machines' other replicas ask.
  EXPECT_EQ(std::ranges::count_if(replicas, crosses), 50 + kRoots);
  EXPECT_EQ(tree.entries(now).size(), 1000);
}

TEST_F(Placing, AMachinesReplicasThatAskTogetherWaitForItsFirst) {
  join_many(1, 5);
  Replica& first = add("first", "there");
  Replica& second = add("second", "there");
  ASSERT_TRUE(ask(first));
  EXPECT_FALSE(ask(second));
  report(first);
  ASSERT_TRUE(ask(second));
  EXPECT_EQ(second.place->relay.name, "first");
}

TEST_F(Placing, TheTreeMendsWhicheverMachinesAreLost) {
  join_many(20, 10);
  std::mt19937 random(1);
  for (int round = 0; round < 30; ++round) {
    const std::set<std::string> lost = {fmt::format("host{}", random() % 20),
                                        fmt::format("host{}", random() % 20)};
    for (auto& [name, replica] : replicas) {
      replica.alive = !lost.contains(replica.peer.address.host);
    }
    for (int step = 0; step < 12; ++step) {
      pass(400ms);
    }
    ASSERT_NO_FATAL_FAILURE(expect_sound_tree(16)) << "round " << round;
    for (auto& [name, replica] : replicas) {
      if (!std::exchange(replica.alive, true)) {
        replica.place.reset();
      }
    }
    for (int step = 0; step < 5; ++step) {
      pass(400ms);
    }
  }
}

TEST_F(Placing, ARelayIsNeverPlacedBelowItself) {
  join_many(1, 100);
  for (auto& [name, replica] : replicas) {
    ASSERT_TRUE(ask(replica));
    ASSERT_NE(depth(replica), 0);
    pass(1ms);
  }
}

TEST_F(Placing, WhenEveryRelayLagsEveryReplicaStillGetsAParent) {
  primary.guests = kGuests;
  for (int i = 0; i < 30; ++i) {
    Replica& replica = add(fmt::format("r{}", i));
    replica.ready = false;
    ASSERT_TRUE(ask(replica));
    report(replica);
  }
  expect_sound_tree(3);
}

TEST_F(Placing, RootsThatLagAreGoneAroundUntilTheyRecover) {
  Replica& slow = join("slow1");
  slow.ready = join("slow2").ready = false;
  Replica& child = join("child");
  for (int second = 0; second < 4; ++second) {
    pass(1s);
  }
  ASSERT_TRUE(ask(child));
  EXPECT_EQ(child.place->relay.name, "");
  report(child);
  EXPECT_EQ(join("second").place->relay.name, "");
  EXPECT_FALSE(join("third").place->relay.name.starts_with("slow"));
  slow.ready = true;
  EXPECT_FALSE(report(slow));
  EXPECT_TRUE(report(child));
}

TEST_F(PlacingBorrowers, RootsThatAllLagHoldNoOtherBack) {
  const auto report_all = [this] {
    std::vector<std::string> sent_away;
    for (const auto& [name, replica] : replicas) {
      if (!report(replica)) {
        sent_away.push_back(name);
      }
    }
    return sent_away;
  };
  for (const char* name : {"slow1", "slow2", "slow3", "slow4"}) {
    Replica& slow = add_borrower(name);
    slow.ready = false;
    ASSERT_TRUE(ask(slow));
    ASSERT_EQ(slow.place->relay.name, "");
    for (int second = 0; second < 4; ++second) {
      now += 1s;
      ASSERT_TRUE(report_all().empty());
    }
  }
  Replica& quick = add_borrower("quick");
  ASSERT_TRUE(ask(quick));
  EXPECT_EQ(quick.place->relay.name, "");
  ASSERT_EQ(report_all(), std::vector<std::string>{"slow1"});
  ASSERT_TRUE(ask(replicas["slow1"]));
  EXPECT_EQ(replicas["slow1"].place->relay.name, "quick");

  // Only a lagging parent has the log that it needs, but so has a voter.
  tree.set_voters({"voter"});
  join("voter");
  replicas["slow2"].oldest = kOld;
  report(replicas["slow2"]);
  ASSERT_TRUE(ask(replicas["slow1"], kOld));
  EXPECT_EQ(replicas["slow1"].place->relay.name, "voter");
}

TEST_F(Placing, VotersFollowThePrimaryAndHaveNoChildren) {
  tree.set_voters({"voter1", "voter2"});
  join("voter1");
  join_many(1, 30);
  EXPECT_EQ(join("voter2").place->relay.name, "");
  for (const auto& [name, replica] : replicas) {
    EXPECT_FALSE(replica.place->relay.name.starts_with("voter"));
  }
}

TEST_F(Placing, NodesThatCannotVoteLeaveRootPlacesForThoseThatCan) {
  for (const char* name : {"pages1", "pages2", "pages3"}) {
    Replica& server = add(name);
    server.peer.whole = false;
    ASSERT_TRUE(ask(server));
    report(server);
  }
  EXPECT_EQ(join("spare").place->relay.name, "");
  join_many(10, 3);
  for (const auto& [name, replica] : replicas) {
    EXPECT_FALSE(replica.peer.whole && replica.place->relay.name.starts_with("pages")) << name;
  }
}

TEST_F(Placing, NewReplicasCopyFromOtherReplicasAFewAtATime) {
  tree.set_voters({"voter"});
  join("voter");
  join("source");
  for (std::size_t i = 0; i < kGuests; ++i) {
    Replica& empty = add(fmt::format("empty{}", i));
    ASSERT_TRUE(ask(empty, std::nullopt));
    EXPECT_EQ(empty.place->relay.name, "source");
    EXPECT_TRUE(empty.place->copy && empty.place->guest);
  }
  EXPECT_FALSE(ask(add("one too many"), std::nullopt));
}

TEST_F(Placing, AVoterIsCopiedOnlyWithoutOtherReplicasAndThePrimaryOnlyWithoutVoters) {
  tree.set_voters({"voter"});
  Replica& empty = add("empty");
  EXPECT_FALSE(ask(empty, std::nullopt));  // A new primary has yet to hear from anyone.
  join("voter");
  ASSERT_TRUE(ask(empty, std::nullopt));
  EXPECT_EQ(empty.place->relay.name, "voter");
  now += 2 * kQuietLimit;
  ASSERT_TRUE(ask(empty, std::nullopt));
  EXPECT_EQ(empty.place->relay.name, "");
}

TEST_F(Placing, OldLogComesFromWhoeverKeepsItRatherThanACopy) {
  for (const char* name : {"root1", "root2"}) {
    join(name).oldest = kRecent;
  }
  pass(1ms);
  Replica& late = add("late");
  ASSERT_TRUE(ask(late, kOld));
  EXPECT_EQ(late.place->relay.name, "");
  EXPECT_TRUE(late.place->guest && !late.place->copy);
  primary.guests = kGuests;
  EXPECT_FALSE(ask(late, kOld));
  primary.oldest = kRecent;
  ASSERT_TRUE(ask(late, kOld));
  EXPECT_TRUE(late.place->copy);
}

TEST_F(Placing, AReplicaThatCanReachOnlyThePrimaryGetsLogThere) {
  join_many(1, 10);
  Replica& stranded = add("stranded");
  std::set<std::string> tried;
  for (int attempt = 0; attempt < 4; ++attempt) {
    ASSERT_TRUE(ask(stranded));
    tried.insert(stranded.place->relay.name);
    for (int i = 0; i < 10; ++i) {
      report(replicas.at(fmt::format("r{}", i)));
    }
  }
  EXPECT_EQ(tried.size(), 4);
  EXPECT_EQ(stranded.place->relay.name, "");
}

TEST_F(Placing, TheLogEntersEachZoneOnceAndADistantSiteFeedsNoCandidate) {
  for (int i = 0; i < 60; ++i) {
    Replica& replica = add(fmt::format("r{}", i), fmt::format("host{}", i));
    replica.peer.zone = fmt::format("zone{}", i % 4);
    replica.peer.may_vote = i % 4 != 0;
    ASSERT_TRUE(ask(replica));
    report(replica);
  }
  std::multiset<std::string> entered;
  for (const auto& [name, replica] : replicas) {
    const Peer& relay = replica.place->relay;
    if (relay.name.empty() || relay.zone != replica.peer.zone) {
      entered.insert(replica.peer.zone);
    }
  }
  EXPECT_EQ(entered, (std::multiset<std::string>{"zone0", "zone1", "zone2", "zone3"}));
}

TEST_F(Placing, AReplicaThatCannotReachItsZonesRootTakesThatPlaceOnceItIsFree) {
  for (const char* name : {"east1", "north1", "north2"}) {
    Replica& replica = add(name, name);
    replica.peer.zone = std::string(name, 1);
    ASSERT_TRUE(ask(replica));
    report(replica);
  }
  Replica& second = replicas.at("north2");
  ASSERT_TRUE(ask(second));
  ASSERT_EQ(second.place->relay.name, "east1");
  replicas.at("north1").alive = false;
  for (int step = 0; step < 10; ++step) {
    pass(500ms);
  }
  EXPECT_EQ(second.place->relay.name, "");
  EXPECT_FALSE(second.place->guest);
}

TEST_F(Placing, ADistantSiteGivesNoCandidateACopy) {
  tree.set_voters({"voter"});
  join("voter");
  Replica& far = add("far");
  far.peer.may_vote = false;
  ASSERT_TRUE(ask(far));
  report(far);
  Replica& fresh = add("fresh");
  ASSERT_TRUE(ask(fresh, std::nullopt));
  EXPECT_EQ(fresh.place->relay.name, "voter");
}

}  // namespace
}  // namespace baton::replication
