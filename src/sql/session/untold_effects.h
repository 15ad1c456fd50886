// What a session has done that no rollback undoes, and that its client has yet to be told of.
//
// Invariant: an error that takes the place of replies leaves none of this behind. Locks that they
// took are given back. The rest cannot be taken back, so its replies are not withdrawn.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "txn/advisory_locks.h"

namespace baton::sql {

class UntoldEffects {
 public:
  void note_lock(const txn::AdvisoryLock& lock);
  // Call at once after an unlock, a setval(), a change to a slot and the like. It puts off cancels
  // and timeouts, so that the statement can end.
  void note_irreversible();
  void begin_step();

  bool can_be_undone() const { return !is_irreversible_; }
  bool has_lock_of_last_step() const { return step_took_lock_ && !locks_.empty(); }

  void undo(txn::AdvisoryLocks& held);
  // Call whenever the replies so far are sure to be sent.
  void forget() {
    is_irreversible_ = false;
    if (!locks_.empty()) [[unlikely]] {
      locks_ = {};
    }
  }

 private:
  absl::flat_hash_map<txn::AdvisoryLock, std::uint64_t> locks_;  // How often each was taken.
  bool is_irreversible_ = false;
  bool step_took_lock_ = false;
};

}  // namespace baton::sql
