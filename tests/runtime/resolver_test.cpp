#include <gtest/gtest.h>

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

}  // namespace
}  // namespace baton::runtime
