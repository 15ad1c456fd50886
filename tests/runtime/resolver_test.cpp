#include "runtime/resolver.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>

#include <array>
#include <future>
#include <latch>

#include "base/schedule_point.h"
#include "runtime/socket.h"

namespace baton::runtime {
namespace {

using namespace std::chrono_literals;

TEST(Resolver, AKnownNameNeedsNoAnswerFromTheNameServer) {
  const Listener listener({"localhost", 0});
  const Address address{"localhost", listener.port()};
  const auto asked = std::make_shared<std::latch>(1);
  const auto answers = std::make_shared<std::latch>(1);
  const auto is_first = std::make_shared<std::atomic<bool>>(true);
  const ScheduleHook silent("resolver.asks", [=] {
    if (is_first->exchange(false)) {
      asked->count_down();
    }
    answers->wait();
  });
  auto connecting = std::async(std::launch::async, [&] {
    for (bool was_asked = false; !was_asked; std::this_thread::sleep_for(100ms)) {
      was_asked = asked->try_wait();
      Socket::connect(address, after(60s));
    }
  });
  EXPECT_EQ(connecting.wait_for(60s), std::future_status::ready);
  answers->count_down();
  connecting.get();
}

TEST(Resolver, ASilentAddressDoesNotHideTheNext) {
  // A listener whose queue is full leaves callers without an answer.
  const Descriptor deaf(socket(AF_INET, SOCK_STREAM, 0));
  SocketAddress silent = resolve("127.0.0.1", 0).front();
  ASSERT_EQ(bind(deaf.get(), silent.get(), silent.size), 0);
  ASSERT_EQ(listen(deaf.get(), 0), 0);
  ASSERT_EQ(getsockname(deaf.get(), reinterpret_cast<sockaddr*>(&silent.storage), &silent.size), 0);
  const Socket queued = Socket::connect_to_any({&silent, 1}, "deaf", after(60s));
  pollfd is_queued{.fd = deaf.get(), .events = POLLIN};
  ASSERT_EQ(poll(&is_queued, 1, -1), 1);

  const Listener listener({"127.0.0.1", 0});
  const std::array both{silent, resolve("127.0.0.1", listener.port()).front()};
  const Deadline deadline = after(60s);
  EXPECT_EQ(Socket::connect_to_any(both, "both", deadline).peer().port, listener.port());
  EXPECT_LT(Clock::now(), deadline);
}

}  // namespace
}  // namespace baton::runtime
