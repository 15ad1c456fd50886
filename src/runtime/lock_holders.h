// What the scheduler does to keep a hot lock moving. All of it does nothing on a plain thread.
#pragma once

namespace baton::runtime {

// While it does, the task's cheap requests, and their reads, go before those that hold nothing.
void note_holding_locks(bool holds);
// As last noted.
bool is_holding_locks();

// For one that spins for a lock: lets only those run that hold one, or have been handed one.
void let_holders_pass();

}  // namespace baton::runtime
