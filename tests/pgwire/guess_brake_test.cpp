#include "pgwire/guess_brake.h"

#include <gtest/gtest.h>
#include <libpq-fe.h>

#include "support/test_server.h"

namespace baton::pgwire {
namespace {

using namespace std::chrono_literals;

constexpr Deadline kStart = Deadline() + 1h;

TEST(GuessBrake, PacesOneAddressAfterItsFreeMistakes) {
  GuessBrake brake;
  int verdicts = 0;
  for (Deadline now = kStart; now < kStart + 60s; now += 1ms) {
    verdicts += brake.try_turn({"guesser", "user"}, false, now) ? 0 : 1;
  }
  EXPECT_EQ(verdicts, GuessBrake::kFreeMistakes + 60s / GuessBrake::kPace - 1);
}

TEST(GuessBrake, ARightGuessWaitsAsLongAsAWrongOneAndOtherUsersAndAddressesDoNot) {
  GuessBrake brake;
  while (!brake.try_turn({"shared", "old"}, false, kStart)) {
  }
  EXPECT_EQ(brake.try_turn({"shared", "old"}, true, kStart), kStart + GuessBrake::kPace);
  for (Deadline now = kStart; now < kStart + 60s; now += 1ms) {
    brake.try_turn({"shared", "old"}, false, now);
    ASSERT_FALSE(brake.try_turn({"shared", "honest"}, true, now));
    ASSERT_FALSE(brake.try_turn({"elsewhere", "old"}, true, now));
  }
}

TEST(GuessBrake, PacesAnAddressThatTriesEveryUser) {
  GuessBrake brake;
  int verdicts = 0;
  for (Deadline now = kStart; now < kStart + 60s; now += 1ms) {
    verdicts += brake.try_turn({"guesser", std::to_string(verdicts)}, false, now) ? 0 : 1;
  }
  EXPECT_EQ(verdicts,
            GuessBrake::kUsersAtOnce * (GuessBrake::kFreeMistakes + 60s / GuessBrake::kPace) - 1);
}

TEST(GuessBrake, HoldsUpLogins) {
  const test::TestServer node;
  const Deadline start = Clock::now();
  for (int guess = 0; guess < GuessBrake::kFreeMistakes + 2; ++guess) {
    PQfinish(PQconnectdb((node.conninfo() + " password=wrong").c_str()));
  }
  EXPECT_GE(Clock::now() - start, 2 * GuessBrake::kPace);
  PGconn* user = PQconnectdb(node.conninfo().c_str());
  EXPECT_EQ(PQstatus(user), CONNECTION_OK);
  PQfinish(user);
}

}  // namespace
}  // namespace baton::pgwire
