#include "pgwire/polling_allowance.h"

#include <gtest/gtest.h>

namespace baton::pgwire {
namespace {

using namespace std::chrono_literals;

// With a call at each step, for that long.
Duration time_polled(PollingAllowance& allowance, Deadline& now, Duration step, Duration length) {
  Duration polled{};
  for (const Deadline end = now + length; now < end; now += step) {
    polled += std::min(allowance.take(now), step);
  }
  return polled;
}

TEST(PollingAllowance, CoversAPoolThatWarmsUpAndAnotherLater) {
  PollingAllowance allowance;
  Deadline now{1h};
  EXPECT_EQ(time_polled(allowance, now, 500us, 900ms), 900ms);
  now += 2min;
  EXPECT_EQ(time_polled(allowance, now, 500us, 900ms), 900ms);
}

TEST(PollingAllowance, ClientsThatKeepPreparingGetAHundredthOfTheTime) {
  for (const Duration step : {Duration(100us), Duration(3ms), Duration(50ms)}) {
    PollingAllowance allowance;
    Deadline now{1h};
    EXPECT_LE(time_polled(allowance, now, step, 100s), 3s);
  }
}

}  // namespace
}  // namespace baton::pgwire
