// Runs every short sequence of a session's events through the gate, beside a plain record of what
// its replies show and tell of.
#include "sql/session/replies/reply_gate.h"

#include <gtest/gtest.h>

#include <cstdint>

namespace baton::sql {
namespace {

using Action = ReplyGate::Action;
using txn::Reveals;

enum class Event {
  kStep,
  kRows,
  kCount,
  kLock,
  kEffect,
  kPrepare,
  kCommit,
  kReadUnsavedRow,
  kReadUnsavedKey,
  kLogSaved,
  kCancel,
  kFlush,
};
constexpr int kEvents = 12;
constexpr int kLongestSequence = 6;

struct World {
  bool needs_are_met() const {
    const ReplyGate::Needs needs = gate.needs();
    const bool waits_for_log =
        needs.saved && (unsaved_key || (unsaved_row && needs.saved == Reveals::kContents));
    return !waits_for_log && (!needs.confirmation || confirmed);
  }

  void use_data() {
    gate.use_data();
    gate.note_request();
    confirmed = false;
  }

  void send() {
    EXPECT_FALSE(shows_unsaved) << history;
    EXPECT_FALSE(shows_unconfirmed) << history;
    gate.pass();
    must_be_sent = false;
  }

  void withdraw() {
    EXPECT_FALSE(must_be_sent) << history;
    gate.withdraw();
    shows_unsaved = shows_unconfirmed = false;
  }

  // The client gets what is left and the error, and starts again.
  void cancel() {
    const Action action = gate.after_error(true, needs_are_met());
    if (action == Action::kWithdraw || action == Action::kWaitOrWithdraw) {
      withdraw();
    } else if (action == Action::kWait) {
      apply(Event::kLogSaved);
    }
    EXPECT_TRUE(needs_are_met()) << history;
    send();
    gate.begin_exchange();
    gate.reopen();
  }

  // As HeldReplies::await_while_withdrawable(), when nothing interrupts it.
  void outlast_failure() {
    if (gate.to_send(needs_are_met()) == Action::kWaitOrWithdraw) {
      apply(Event::kLogSaved);
    }
    gate.finalize();
    must_be_sent = true;
  }

  void apply(Event event) {
    switch (event) {
      case Event::kStep:
        gate.begin_step();
        if (needs_are_met()) {
          send();
          gate.reopen();
        }
        break;
      case Event::kRows:
        use_data();
        gate.reveal(Reveals::kContents);
        shows_unsaved |= unsaved_row || unsaved_key;
        shows_unconfirmed = true;
        break;
      case Event::kCount:
        use_data();
        gate.reveal(Reveals::kExistence);
        shows_unsaved |= unsaved_key;
        shows_unconfirmed = true;
        break;
      case Event::kLock:
        gate.take_lock();
        break;
      case Event::kEffect:
        gate.make_irreversible_effect();
        must_be_sent = true;
        break;
      case Event::kPrepare:
        outlast_failure();
        break;
      case Event::kCommit:  // Its own record comes after all that it read.
        gate.finalize();
        gate.commit(true);
        unsaved_row = unsaved_key = shows_unsaved = shows_unconfirmed = false;
        must_be_sent = true;
        break;
      case Event::kReadUnsavedRow:
        unsaved_row = true;
        break;
      case Event::kReadUnsavedKey:
        unsaved_key = true;
        break;
      case Event::kLogSaved:
        unsaved_row = unsaved_key = shows_unsaved = shows_unconfirmed = false;
        confirmed = true;
        break;
      case Event::kCancel:
        cancel();
        break;
      case Event::kFlush:
        if (gate.to_send(needs_are_met()) == Action::kSend) {
          send();
        }
        break;
    }
  }

  ReplyGate gate;
  bool unsaved_row = false;  // The transaction has read one, or learned that an unsaved key exists.
  bool unsaved_key = false;
  bool confirmed = true;
  bool shows_unsaved = false;  // These three are of the replies that are held.
  bool shows_unconfirmed = false;
  bool must_be_sent = false;
  std::uint64_t history = 0;  // Two decimal digits for each event, counted from 1.
};

void explore(const World& world, int left) {
  for (int event = 0; event < kEvents && left > 0 && !testing::Test::HasFailure(); ++event) {
    World next = world;
    next.history = next.history * 100 + event + 1;
    next.apply(static_cast<Event>(event));
    explore(next, left - 1);
  }
}

World at_new_exchange() {
  World world;
  world.gate.begin_exchange();
  world.gate.reopen();
  return world;
}

TEST(ReplyGate, NoSequenceShowsWhatIsUnsavedOrWithdrawsWhatHasHappened) {
  explore(at_new_exchange(), kLongestSequence);
}

TEST(ReplyGate, ACountDoesNotWaitForAnUnsavedChangeOfARow) {
  World world = at_new_exchange();
  world.apply(Event::kReadUnsavedRow);
  world.apply(Event::kCount);
  world.confirmed = true;
  EXPECT_EQ(world.gate.to_send(world.needs_are_met()), Action::kSend);
  world.apply(Event::kRows);
  world.confirmed = true;
  EXPECT_EQ(world.gate.to_send(world.needs_are_met()), Action::kWaitOrWithdraw);
  world.apply(Event::kEffect);
  EXPECT_EQ(world.gate.to_send(world.needs_are_met()), Action::kWait);
}

TEST(ReplyGate, ACancelTakesBackOnlyTheLockOfItsOwnStep) {
  ReplyGate gate = at_new_exchange().gate;
  gate.take_lock();
  EXPECT_EQ(gate.after_error(false, true), Action::kSend);
  EXPECT_EQ(gate.after_error(true, true), Action::kWithdraw);
  gate.begin_step();
  EXPECT_EQ(gate.after_error(true, true), Action::kSend);
}

}  // namespace
}  // namespace baton::sql
