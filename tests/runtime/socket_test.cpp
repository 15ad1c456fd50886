#include "runtime/socket.h"

#include <gtest/gtest.h>

#include <array>
#include <string>
#include <thread>

#include "runtime/scheduler.h"
#include "runtime/sync.h"
#include "runtime/tls.h"

namespace baton::runtime {
namespace {

using namespace std::chrono_literals;

std::string numbers(std::size_t bytes) {
  std::string text;
  for (int i = 0; text.size() < bytes; ++i) {
    text += std::to_string(i);
  }
  return text;
}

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
  const std::string sent = numbers(16 << 20);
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

class EncryptedSocketTest : public SocketTest {
 protected:
  EncryptedSocketTest() {
    const std::jthread dialer([&] { start_tls(client, TlsSession::Role::kClient); });
    start_tls(*server, TlsSession::Role::kServer);
  }
  static void start_tls(Socket& socket, TlsSession::Role role) {
    socket.start_tls(TlsSession::with_shared_secret(role, "secret"), kNever);
  }

  Socket client = connect();
  std::optional<Socket> server = listener.accept(kNever);
};

TEST_F(EncryptedSocketTest, OneThreadReadsWhileAnotherWrites) {
  Scheduler scheduler(1);
  scheduler.spawn([this, socket = std::move(*server)]() mutable {
    Socket owned = std::move(socket);
    while (const std::size_t count = *owned.read_some(buffer, kNever)) {
      owned.write_all({buffer.data(), count}, kNever);
    }
  });
  const std::string sent = numbers(16 << 20);
  const std::jthread writer([&] { client.write_all(sent, kNever); });
  std::string received(sent.size(), '\0');
  client.read_exact(received, kNever);
  client.shutdown();
  EXPECT_TRUE(received == sent);
}

TEST_F(EncryptedSocketTest, AWriteThatTimedOutGoesOnWhereItStopped) {
  const std::string sent = numbers(32 << 20);
  std::string_view rest = sent;
  while (const std::size_t count = client.write_some(rest, after(1ms))) {
    rest.remove_prefix(count);
    ASSERT_FALSE(rest.empty());
  }
  const std::jthread writer([&] { client.write_all(rest, kNever); });
  std::string received(sent.size(), '\0');
  server->read_exact(received, kNever);
  EXPECT_TRUE(received == sent);
}

TEST_F(EncryptedSocketTest, TheLastBytesComeBeforeTheEndOfTheStream) {
  server->write_all("last", kNever);
  server.reset();
  EXPECT_EQ(client.read_some(buffer, kNever), 4);
  EXPECT_EQ(client.read_some(buffer, kNever), 0);
}

TEST(TlsSession, HidesTheTextAndRefusesAChangedByte) {
  const auto client = TlsSession::with_shared_secret(TlsSession::Role::kClient, "secret");
  const auto server = TlsSession::with_shared_secret(TlsSession::Role::kServer, "secret");
  for (int turn = 0; turn < 2; ++turn) {
    client->advance_handshake();
    server->put_input(client->take_output());
    server->advance_handshake();
    client->put_input(server->take_output());
  }
  std::string record = client->encrypt("balance");
  EXPECT_EQ(record.find("balance"), std::string::npos);
  std::array<char, 16> plain{};
  server->put_input(record);
  EXPECT_EQ(server->decrypt(plain), 7);
  record = client->encrypt("balance");
  record[8] ^= 1;
  server->put_input(record);
  EXPECT_THROW(server->decrypt(plain), NetworkError);
}

TEST(Address, KnowsLoopbackByItsSpelling) {
  for (const char* host : {"localhost", "127.0.0.1", "127.9.9.9", "::1"}) {
    EXPECT_TRUE(Address{host}.is_loopback()) << host;
  }
  for (const char* host : {"0.0.0.0", "::", "10.0.0.1", "127.example.com", ""}) {
    EXPECT_FALSE(Address{host}.is_loopback()) << host;
  }
}

TEST(Address, ParsesWhatItPrints) {
  for (const Address& address : {Address{"db1", 5432}, Address{"::1", 1}}) {
    EXPECT_EQ(Address::parse(address.to_string()), address);
  }
  for (const char* text : {"db1", ":1", "db1:", "db1:65536", "db1:x"}) {
    EXPECT_EQ(Address::parse(text), std::nullopt) << text;
  }
}

TEST(Rhythm, AWorkerWhoseBatchNeverComesStillReadsItsSockets) {
  Listener listener({"127.0.0.1", 0});
  Socket client = Socket::connect({"127.0.0.1", listener.port()}, kNever);
  Watermark batch;
  Watermark listening;
  Scheduler scheduler(1);
  for (int waiter = 0; waiter < 10; ++waiter) {
    scheduler.spawn([&] {
      const BatchWait batch_wait;
      batch.wait(1, kNever, Interruptible::kNo);
    });
  }
  scheduler.spawn([&] {
    Socket server = listener.accept(kNever).value();
    for (int request = 0; request < 100; ++request) {
      static_cast<void>(BatchWait());
      begin_short_work();
    }
    listening.advance(1);
    std::array<char, 1> byte{};
    for (int request = 0; request < 20; ++request) {
      server.read_exact(byte, kNever);
      server.write_all("r", kNever);
    }
    batch.advance(1);
  });
  listening.wait(1, kNever, Interruptible::kNo);
  for (int request = 0; request < 20; ++request) {
    std::array<char, 1> reply{};
    client.write_all("q", kNever);
    client.read_exact(reply, kNever);
    EXPECT_EQ(reply[0], 'r');
  }
}

}  // namespace
}  // namespace baton::runtime
