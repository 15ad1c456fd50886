// How a session that has deleted rows waits for a cleanup that is behind.
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <semaphore>
#include <thread>

#include "base/schedule_point.h"
#include "pgwire/raw_client.h"
#include "support/test_server.h"
#include "txn/core.h"

namespace baton::test {
namespace {

using namespace std::chrono_literals;

// The memory for queries has room for one statement with this list, and not for two.
constexpr std::size_t kRoomForOneList = 12 << 20;
std::string list_of_ids() {
  std::vector<int> ids(10'000);
  std::iota(ids.begin(), ids.end(), 1);
  return fmt::format("id IN ({})", fmt::join(ids, ","));
}

TEST(CleanupDebtTest, ALongDeleteWaitsOnlyOnceItsMemoryIsFree) {
  pgwire::ServerOptions options = TestServer::default_options();
  options.workspace.memory_bytes = kRoomForOneList;
  const TestServer node(options);
  RawClient deleter(node.conninfo());
  RawClient reader(node.conninfo());
  deleter.exchange(
      query("CREATE TABLE t (id int PRIMARY KEY, line text); "
            "ALTER TABLE t ALTER line SET STORAGE MAIN; "
            "INSERT INTO t SELECT n, repeat('x', 1500) FROM generate_series(1, 10000) n"));

  node.store->pause_chores(true);
  node.store->without_cleanup([] {});
  txn::CleanupBrake& brake = node.store->core().cleanup_brake;
  brake.set_behind(true);
  std::jthread slow_cleanup([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
      brake.note_removed(0);
    }
  });
  std::counting_semaphore<> waits(0);
  const ScheduleHook hook("cleanup.brakes_writer", [&] { waits.release(); });
  deleter.send(query("DELETE FROM t WHERE " + list_of_ids()));
  ASSERT_TRUE(waits.try_acquire_for(60s));

  EXPECT_THAT(reader.exchange(query("SELECT FROM t WHERE " + list_of_ids())),
              testing::HasSubstr("SELECT 0"));
  EXPECT_EQ(brake.delay_microseconds(), 0U);  // The wait has not ended.
  brake.set_behind(false);
  EXPECT_THAT(deleter.receive(), testing::HasSubstr("DELETE 10000"));
}

}  // namespace
}  // namespace baton::test
