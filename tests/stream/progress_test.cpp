#include "stream/progress.h"

#include <gtest/gtest.h>

#include "support/temp_dir.h"
#include "txn/scan.h"
#include "txn/store.h"

namespace baton::stream {
namespace {

TEST(StoredProgress, HasOnlyTheOldFieldsAtClusterVersion4) {
  const test::TempDir dir;
  txn::Store store({.storage = {.dir = dir.path(), .memory_bytes = 32 << 20}});
  log::Log& log = store.log();
  log.acknowledge(log.lead(successor(log.last_epoch()), log::Log::Replicas::kSynchronous));
  log.flush();
  store.promote();
  ASSERT_EQ(log.version(), ClusterVersion{4});

  txn::Transaction transaction(store);
  const catalog::Subscription subscription{.progress = transaction.create_tree()};
  write_progress(transaction, subscription, {Lsn{1}, 2, Lsn{3}, Lsn{4}, "s", 5, Lsn{6}});
  const txn::View view = transaction.newest_view();
  txn::Scan scan(view, subscription.progress, {}, txn::Direction::kForward);
  const auto rows = scan.next(2);
  ASSERT_EQ(rows.size(), 1);
  EXPECT_EQ(rows.front().value, "\1\2\3\4\1s\5");
}

}  // namespace
}  // namespace baton::stream
