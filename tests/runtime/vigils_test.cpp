#include "runtime/vigils.h"

#include <gtest/gtest.h>

namespace baton::runtime {
namespace {

using namespace std::chrono_literals;
using enum Vigils::For;

TEST(Vigils, EndWithTheirLastWaitOrItsDeadline) {
  const Deadline now = Deadline{} + 1h;
  Vigils vigils;
  vigils.begin(kTurn, now + 5ms);
  EXPECT_FALSE(vigils.await_message(now));
  EXPECT_EQ(vigils.forbid_sleep(now), can_spare_core_to_poll());
  vigils.begin(kMessage, now + 2ms);
  vigils.begin(kMessage, now + 1ms);
  vigils.end(kTurn);
  vigils.end(kMessage);
  EXPECT_TRUE(vigils.await_message(now + 1ms));
  EXPECT_FALSE(vigils.await_message(now + 2ms) || vigils.forbid_sleep(now + 2ms));
  vigils.end(kMessage);
  EXPECT_FALSE(vigils.await_message(now) || vigils.forbid_sleep(now));
}

}  // namespace
}  // namespace baton::runtime
