// What the scheduler does to keep a hot lock moving. All of it does nothing on a plain thread.
#pragma once

#include "base/clock.h"

namespace baton::runtime {

// While it does, the task's cheap requests, and their reads, go before those that hold nothing.
void note_holding_locks(bool holds);
// As last noted.
bool is_holding_locks();

// Whether it holds one that another task is queued for. While such a task waits, its worker stays
// awake for a moment (vigils.h).
bool holds_awaited_locks();

// For the head of a lock's queue, just before it parks: its worker stays awake for up to so long.
inline constexpr Duration kLongestForTurn = std::chrono::microseconds(700);
void expect_turn();

// For one that spins for a lock: lets only those run that hold one, or have been handed one.
void let_holders_pass();

}  // namespace baton::runtime
