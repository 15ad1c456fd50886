// What a server does to its store while it refuses clients.
#include <gtest/gtest.h>

#include "support/test_server.h"
#include "txn/core.h"

namespace baton::pgwire {
namespace {

TEST(Refusal, PausesRollbacksAndCleanupUntilItServesAgain) {
  test::TestServer node;
  node.server.refuse("stepping down");
  EXPECT_TRUE(node.store->core().chores_paused);
  node.server.attach(*node.store);
  EXPECT_FALSE(node.store->core().chores_paused);
}

}  // namespace
}  // namespace baton::pgwire
