#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include "replication/acceptor.h"
#include "replication/copying.h"
#include "replication/follower.h"

namespace baton::replication {
namespace {

// As when a firewall resets the primary's end of the connection, and not the follower's.
TEST(Silence, AFollowerWhoseAnswerIsLostHangsUpLongBeforeThePrimaryWouldStepAside) {
  std::promise<std::string> ending;
  runtime::Listener listener({});
  const runtime::Address address{.port = listener.port()};
  const Acceptor primary(std::move(listener), {"secret"}, [&](Channel& channel) {
    try {
      channel.receive(kNever);
      channel.receive(after(kPatience / 2));
    } catch (const runtime::NetworkError& error) {
      ending.set_value(error.what());
    }
  });
  {
    Channel channel(runtime::Socket::connect(address, kNever));
    channel.authenticate(Channel::Side::kDialer, {"secret"}, kNever);
    EXPECT_THROW(request_copy(channel), runtime::NetworkError);
  }
  EXPECT_THAT(ending.get_future().get(), testing::HasSubstr("closed"));
}

}  // namespace
}  // namespace baton::replication
