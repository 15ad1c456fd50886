#include "sql/session/untold_effects.h"

#include "base/schedule_point.h"
#include "runtime/task.h"

namespace baton::sql {

void UntoldEffects::note_lock(const txn::AdvisoryLock& lock) {
  schedule_point("effect.made");
  ++locks_[lock];
  step_took_lock_ = true;
}

// A statement that goes on for longer is doing something else, which must be possible to stop.
void UntoldEffects::note_irreversible() {
  constexpr Duration kTimeToEnd = std::chrono::seconds(1);
  schedule_point("effect.made");
  is_irreversible_ = true;
  locks_.clear();
  runtime::Task::current().defer_interrupts(kTimeToEnd);
}

void UntoldEffects::begin_step() {
  step_took_lock_ = false;
  runtime::Task::current().resume_interrupts();
}

void UntoldEffects::undo(txn::AdvisoryLocks& held) {
  for (auto [lock, times] : locks_) {
    while (times > 0 && held.unlock(lock)) {
      --times;
    }
  }
  forget();
}

}  // namespace baton::sql
