#include "cluster/roles/role_state.h"

#include <gtest/gtest.h>

#include "cluster/protocol/protocol.h"

namespace baton::cluster {
namespace {

// Its first orders are to follow nobody in epoch zero, which an empty duty would seem to have done.
TEST(RoleState, TheFirstVoterOfANewRecordDoesNotVoteBeforeItsStoreHasOpened) {
  const RoleState role_state("n0", {});
  const Deadline now = Clock::now();
  Protocol protocol("n0", Incarnation{1}, now);
  const Record record{.revision = 1, .primary = "n0", .voters = {"n0", "n1", "n2"}};
  protocol.on_registry(RegistryState{.record = record}, now);
  const Orders orders = protocol.step({.duty = role_state.duty}, now);
  EXPECT_FALSE(orders.beacon.value().fenced);
  EXPECT_TRUE(protocol.step({.duty = orders.duty}, now).beacon.value().fenced);
}

}  // namespace
}  // namespace baton::cluster
