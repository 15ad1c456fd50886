// What a login gets while the upgrade fails.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>

#include "base/error.h"
#include "base/schedule_point.h"
#include "pgwire/raw_client.h"
#include "support/test_server.h"

namespace baton::test {
namespace {

TEST(UpgradeGate, ALoginGetsOnlyTheFailureOfAnAttemptThatBeganAfterIt) {
  std::atomic<bool> fails = true;
  std::atomic<bool> mends_at_login = false;
  const ScheduleHook attempt("upgrade.attempt", [&] {
    if (fails) {
      throw SqlError(sqlstate::kIoError, "the pages are away");
    }
  });
  const ScheduleHook login("upgrade.login_waits", [&] { fails = !mends_at_login; });
  const TestServer node;
  const auto refusal = [&]() -> std::string {
    return PQerrorMessage(connect_libpq(node.conninfo()).get());
  };
  EXPECT_THAT(refusal(), testing::HasSubstr("the pages are away"));

  // Every attempt has failed so far, and none that begins after this login does.
  mends_at_login = true;
  EXPECT_EQ(refusal(), "");
}

}  // namespace
}  // namespace baton::test
