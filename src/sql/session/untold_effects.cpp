#include "sql/session/untold_effects.h"

#include "base/schedule_point.h"
#include "runtime/task.h"

namespace baton::sql {

// A statement that goes on for longer is doing something else, which must be possible to stop.
void UntoldEffects::note_slot_change() {
  constexpr Duration kTimeToEnd = std::chrono::seconds(3);
  schedule_point("slot.changed");
  note_irreversible();
  has_changed_slot_ = true;
  runtime::Task::current().defer_interrupts(kTimeToEnd);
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
