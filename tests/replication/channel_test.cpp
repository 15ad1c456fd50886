#include "replication/channel.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>

#include "base/crypto.h"
#include "replication/acceptor.h"
#include "runtime/descriptor_budget.h"

namespace baton::replication {
namespace {

using namespace std::chrono_literals;
using runtime::NetworkError;
using testing::HasSubstr;
using testing::ThrowsMessage;

Deadline in_a_minute() { return after(60s); }

// A peer that returns every message, with or without TLS.
class EchoPeer : public testing::TestWithParam<bool> {
 protected:
  runtime::Socket connect() const {
    return runtime::Socket::connect({.port = port}, in_a_minute());
  }
  Channel dial(const std::string& secret, bool encrypts = GetParam()) const {
    Channel channel(connect());
    channel.authenticate(Channel::Side::kDialer, {secret, encrypts}, in_a_minute());
    return channel;
  }

  std::atomic<int> served = 0;
  runtime::Listener listener{{}};
  const std::uint16_t port = listener.port();
  Acceptor acceptor{std::move(listener), {"secret", GetParam()}, [this](Channel& channel) {
                      for (++served;;) {
                        channel.send(channel.receive(kNever), in_a_minute());
                      }
                    }};
};

INSTANTIATE_TEST_SUITE_P(Tls, EchoPeer, testing::Bool());

TEST_P(EchoPeer, TwoReleasesSpeakTheNewestProtocolThatBothKnow) {
  const auto speaking = [this](Protocols range) {
    Channel channel(connect());
    channel.authenticate(Channel::Side::kDialer, {"secret", GetParam()}, in_a_minute(), range);
    channel.send("hello", in_a_minute());
    EXPECT_EQ(channel.receive(in_a_minute()), "hello");
    return channel.protocol();
  };
  const auto [oldest, newest] = Protocols{};
  EXPECT_EQ(speaking({newest, newest + 1}), newest);
  EXPECT_EQ(speaking({oldest - 1, oldest}), oldest);
  EXPECT_THROW(speaking({newest + 1, newest + 2}), NoCommonProtocol);
  EXPECT_THROW(speaking({oldest - 1, oldest - 1}), NoCommonProtocol);
}

TEST_P(EchoPeer, MessagesOfEverySizeArriveWholeAndInOrder) {
  Channel channel = dial("secret");
  for (const std::size_t size : {0UL, 1UL, 4091UL, 4092UL, 4093UL, kMaxMessageBytes}) {
    const std::string message = random_hex(size / 2) + std::string(size % 2, '!');
    channel.send("first", in_a_minute());
    channel.send(message, in_a_minute());
    EXPECT_EQ(channel.receive(in_a_minute()), "first");
    EXPECT_TRUE(channel.receive(in_a_minute()) == message) << size;
    EXPECT_FALSE(channel.has_message());
  }
}

TEST_P(EchoPeer, ACrowdThatSaysNothingKeepsNoPeerOut) {
  std::vector<runtime::Socket> crowd;
  while (crowd.size() < std::min<std::size_t>(runtime::most_unknown_callers(), 2048) + 5) {
    crowd.push_back(connect());
  }
  Channel channel = dial("secret");
  channel.send("hello", in_a_minute());
  EXPECT_EQ(channel.receive(in_a_minute()), "hello");
}

TEST_P(EchoPeer, AnotherSecretIsRefusedAndTheNextPeerIsServed) {
  EXPECT_THAT([&] { dial("other"); }, ThrowsMessage<NetworkError>(HasSubstr("different")));
  EXPECT_EQ(served, 0);
  Channel channel = dial("secret");
  channel.send("hello", in_a_minute());
  EXPECT_EQ(channel.receive(in_a_minute()), "hello");
}

TEST_P(EchoPeer, BothEndsMustAgreeOnEncryption) {
  EXPECT_THAT([&] { dial("secret", !GetParam()); }, ThrowsMessage<NetworkError>(HasSubstr("TLS")));
  EXPECT_EQ(served, 0);
}

TEST_P(EchoPeer, AClientOfAnotherProtocolIsDisconnected) {
  runtime::Socket socket = connect();
  socket.write_all("GET / HTTP/1.1\r\n\r\n", in_a_minute());
  std::string answer(1000, '\0');
  EXPECT_THROW(socket.read_exact(answer, kNever), NetworkError);
  EXPECT_EQ(served, 0);
}

}  // namespace
}  // namespace baton::replication
