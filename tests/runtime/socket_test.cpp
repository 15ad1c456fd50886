#include "runtime/socket.h"

#include <gtest/gtest.h>

#include <array>
#include <string>
#include <thread>

#include "runtime/scheduler.h"

namespace baton::runtime {
namespace {

using namespace std::chrono_literals;

class SocketTest : public testing::Test {
 protected:
  Socket connect() { return Socket::connect({.port = listener.port()}, kNever); }

  Listener listener{Address{}};
  std::array<char, 4096> buffer{};
};

TEST_F(SocketTest, AFiberEchoesMoreThanTheKernelBuffers) {
  Scheduler scheduler(1);
  scheduler.spawn([&] {
    Socket socket = *listener.accept(kNever);
    while (const std::size_t count = *socket.read_some(buffer, kNever)) {
      socket.write_all({buffer.data(), count}, kNever);
    }
  });
  std::string sent;
  for (int i = 0; sent.size() < (16 << 20); ++i) {
    sent += std::to_string(i);
  }
  Socket client = connect();
  const std::jthread writer([&] { client.write_all(sent, kNever); });
  std::string received(sent.size(), '\0');
  client.read_exact(received, kNever);
  EXPECT_TRUE(received == sent);
}

TEST_F(SocketTest, TheEndOfTheStreamIsSeenAfterAShortRead) {
  connect().write_all("last", kNever);
  Scheduler scheduler(1);
  scheduler.spawn([&] {
    Socket socket = *listener.accept(kNever);
    EXPECT_EQ(socket.read_some(buffer, kNever), 4);
    EXPECT_EQ(socket.read_some(buffer, kNever), 0);
  });
}

TEST_F(SocketTest, WaitsEndAtTheirDeadlineOnFibersAndThreads) {
  const auto time_out = [&] {
    Socket silent = connect();
    EXPECT_EQ(silent.read_some(buffer, after(1ms)), std::nullopt);
    EXPECT_THROW(silent.write_all(std::string(64 << 20, 'x'), after(5ms)), NetworkError);
  };
  EXPECT_FALSE(listener.accept(after(1ms)));
  time_out();
  Scheduler(1).spawn(time_out);
}

TEST_F(SocketTest, ShutdownEndsWaits) {
  Socket client = connect();
  const Socket server = *listener.accept(kNever);
  const std::jthread reader([&] { EXPECT_EQ(client.read_some(buffer, kNever), 0); });
  const std::jthread acceptor([&] { EXPECT_FALSE(listener.accept(kNever)); });
  client.shutdown();
  listener.shutdown();
}

TEST_F(SocketTest, ARefusedConnectionThrows) {
  const Address address{.port = listener.port()};
  EXPECT_THROW(Listener{address}, NetworkError);
  listener.shutdown();
  const auto refused = [&] { EXPECT_THROW(Socket::connect(address, kNever), NetworkError); };
  refused();
  Scheduler(1).spawn(refused);
}

TEST(Address, ParsesWhatItPrints) {
  for (const Address& address : {Address{"db1", 5432}, Address{"::1", 1}}) {
    EXPECT_EQ(Address::parse(address.to_string()), address);
  }
  for (const char* text : {"db1", ":1", "db1:", "db1:65536", "db1:x"}) {
    EXPECT_EQ(Address::parse(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace baton::runtime
