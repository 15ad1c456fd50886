#include "server/monitor.h"

#include <gtest/gtest.h>

#include <mutex>

#include "runtime/scheduler.h"

namespace baton::server {
namespace {

TEST(Monitor, CallersOnOneWorkerDoNotDeadlockOnAStatusThatWaitsUnderALock) {
  std::mutex status_lock;
  Monitor monitor("", [&] {
    const std::scoped_lock lock(status_lock);
    runtime::sleep_for(std::chrono::milliseconds(5));
    return Readings{.status = {.serving = true}};
  });
  runtime::Scheduler scheduler(1);
  for (int caller = 0; caller < 4; ++caller) {
    scheduler.spawn([&] { EXPECT_EQ(monitor.answer({"/health"}).status, 200); });
  }
}

TEST(Monitor, AReplicaThatGetsNoLogIsAliveButNotOneToSendReportsTo) {
  Readings readings{.status = {.role = "replica", .serving = true}};
  Monitor monitor("", [&] { return readings; });
  EXPECT_EQ(monitor.answer({"/health"}).status, 200);
  EXPECT_EQ(monitor.answer({"/health/replica"}).status, 503);
  readings.status.upstream = "db1";
  EXPECT_EQ(monitor.answer({"/health/replica"}).status, 503);
  readings.status.current = true;
  EXPECT_EQ(monitor.answer({"/health/replica"}).status, 200);
}

}  // namespace
}  // namespace baton::server
