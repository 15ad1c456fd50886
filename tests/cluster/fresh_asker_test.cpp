#include "cluster/peers/fresh_asker.h"

#include <gtest/gtest.h>

#include <atomic>
#include <list>

#include "cluster/peers/call.h"
#include "replication/acceptor.h"
#include "support/temp_dir.h"
#include "txn/store.h"

namespace baton::cluster {
namespace {

// After a forced promotion, the old region's primary goes on answering with its own old position.
TEST(FreshAsker, TakesNoAnswerFromAPrimaryThatItNoLongerFollows) {
  const test::TempDir dir;
  const auto options = [&](const char* name) -> txn::StoreOptions {
    return {.storage = {.dir = dir.path() / name, .memory_bytes = 32 << 20}};
  };
  const auto source = txn::Store::open_standalone(options("source"));
  txn::Store replica(options("replica"));
  std::string bytes;
  const Lsn from = replica.log().appended();
  source->log().read_bytes(from, source->log().saved(), 1 << 20, bytes);
  replica.log().append_bytes(from, bytes);
  replica.log().follow_saved(from + bytes.size());
  ASSERT_TRUE(replica.wait_published(from + bytes.size(), kNever));

  const replication::Secret secret{"secret"};
  RegistryContents registry{.member_count = 2};
  std::list<replication::Acceptor> primaries;
  std::atomic<int> asked_of_west = 0;
  for (const std::string name : {"east", "west"}) {
    runtime::Listener listener({});
    registry.members[name] = {.name = name, .host = "127.0.0.1", .peer_port = listener.port()};
    primaries.emplace_back(std::move(listener), secret, [&, name](replication::Channel& channel) {
      receive_call(channel);
      answer_fresh_reads(channel, [&](Deadline /*deadline*/) {
        asked_of_west += name == "west" ? 1 : 0;
        return from;
      });
    });
  }
  Peers peers({.name = "replica"}, secret);
  peers.learn(registry);
  std::atomic<const char*> followed = "east";
  const FreshAsker asker(replica.fresh_reads(), peers, [&] { return followed.load(); });

  replica.fresh_reads().await(kNever);
  EXPECT_EQ(asked_of_west, 0);
  followed = "west";
  replica.fresh_reads().await(kNever);
  EXPECT_GT(asked_of_west, 0);
}

}  // namespace
}  // namespace baton::cluster
