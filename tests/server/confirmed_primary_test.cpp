#include "server/confirmed_primary.h"

#include <gtest/gtest.h>

namespace baton::server {
namespace {

// Of node "a", which says that it leads in epoch 4, when the only other answer is this.
bool is_believed(const cluster::Record& record, const cluster::NodeStatus& other) {
  std::vector<cluster::NodeStatus> nodes{
      {.name = "a", .role = "primary", .serving = true, .epoch = Epoch{4}}, other};
  doubt_unconfirmed_primaries(record, nodes);
  EXPECT_EQ(nodes.front().detail.empty(), nodes.front().serving);
  return nodes.front().serving;
}

TEST(ConfirmedPrimary, NeedsAVoterInItsEpochAndNoLaterOneInEtcd) {
  const auto record = [](int epoch) {
    return cluster::Record{.epoch = Epoch(epoch), .voters = {"a", "b", "c"}};
  };
  const cluster::NodeStatus voter{.name = "b", .role = "sync", .epoch = Epoch{4}};
  EXPECT_TRUE(is_believed(record(4), voter));
  EXPECT_TRUE(is_believed(record(3), voter)) << "etcd has gone back";
  EXPECT_TRUE(is_believed({}, voter)) << "etcd has lost the record";

  EXPECT_FALSE(is_believed(record(5), voter));
  EXPECT_FALSE(is_believed({.spent = Epoch{1500}}, voter)) << "the record was made again";
  EXPECT_FALSE(is_believed(record(4), {.name = "b"})) << "etcd may have gone back to its epoch";
  EXPECT_FALSE(is_believed(record(4), {.name = "b", .role = "sync", .epoch = Epoch{5}}));
  EXPECT_FALSE(is_believed(record(4), {.name = "d", .role = "sync", .epoch = Epoch{4}}));
  EXPECT_FALSE(is_believed(record(3), {.name = "d", .role = "replica", .epoch = Epoch{4}}));
}

}  // namespace
}  // namespace baton::server
