#include "replication/copying.h"

#include <gtest/gtest.h>

#include <deque>

#include "replication/test_node.h"

namespace baton::test {
namespace {

using namespace replication;

// Returns the kind of the first chunk.
pages::CopyChunk copy_one_slice(pages::Storage& from, const pages::StorageOptions& folder) {
  std::deque<std::string> told;
  pages::FolderSink sink(folder, [&](std::string_view message) { told.emplace_back(message); });
  pages::FolderSource source(
      from, [&, heard = 0]() mutable { return std::string_view(told.at(heard++)); });
  std::vector<pages::CopyChunk> kinds;
  for (std::string chunk;
       (kinds.empty() || kinds.back() != pages::CopyChunk::kMark) && source.next(chunk);) {
    sink.accept(chunk);
    kinds.push_back(pages::open_chunk(kinds.size(), chunk).fixed<pages::CopyChunk>());
  }
  return kinds.front();
}

TEST(Copying, AnUnfinishedCopyGetsTheLogThatItHasMissed) {
  TestNode primary("primary");
  TestNode voter("voter");
  primary.lead(Epoch{1}, {"voter"});
  voter.follow(primary);
  primary.promote();
  primary.put_batch(0);
  ASSERT_TRUE(primary.store->storage().checkpoint_now(soon()));
  const TempDir dir;
  const pages::StorageOptions folder{.dir = dir.path(), .memory_bytes = 32 << 20};
  ASSERT_NE(copy_one_slice(primary.store->storage(), folder), pages::CopyChunk::kResume);

  Lsn end{};
  for (int batch = 1; batch < 6; ++batch) {
    end = primary.put_batch(batch);
  }
  runtime::Listener listener({});
  const runtime::Address address{.port = listener.port()};
  const Acceptor acceptor(std::move(listener), {"secret"}, [&](Channel& channel) {
    answer_with_missed_log(channel, primary.log(), Request::read(channel.receive(soon())),
                           {.copy = true});
  });
  Channel channel(runtime::Socket::connect(address, soon()));
  channel.authenticate(Channel::Side::kDialer, {"secret"}, soon());
  EXPECT_TRUE(request_rest_of_copy(channel, folder).sends_missed_log);
  EXPECT_GE(pages::UnfinishedCopy(folder).describe().value().log.history.end, end);
  EXPECT_EQ(copy_one_slice(primary.store->storage(), folder), pages::CopyChunk::kResume);
}

TEST(Copying, ProgressSaysWhatIsLeft) {
  EXPECT_EQ(describe({.total_bytes = 9 << 20, .bytes_left = 6 << 20, .time_left = 3'725'100ms}),
            "it has copied 3 of 9 MB, with about 1h2m6s left");
}

}  // namespace
}  // namespace baton::test
