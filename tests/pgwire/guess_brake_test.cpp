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
    verdicts += brake.try_turn("guesser", false, now, now) ? 0 : 1;
  }
  EXPECT_EQ(verdicts, GuessBrake::kFreeMistakes + 60s / GuessBrake::kPace - 1);
}

TEST(GuessBrake, ARightGuessWaitsAsLongAsAWrongOneAndNobodyIsLockedOut) {
  GuessBrake brake;
  while (!brake.try_turn("shared", false, kStart, kStart)) {
  }
  EXPECT_EQ(brake.try_turn("shared", true, kStart, kStart), kStart + GuessBrake::kPace);
  // Either of these might share its counter by chance.
  EXPECT_FALSE(brake.try_turn("one", true, kStart, kStart) &&
               brake.try_turn("other", true, kStart, kStart));

  Deadline now = kStart;
  do {  // The guesser takes every turn.
    now += 1ms;
    brake.try_turn("shared", false, now, now);
  } while (brake.try_turn("shared", true, kStart, now));
  EXPECT_EQ(now, kStart + GuessBrake::kLongestWait);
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
