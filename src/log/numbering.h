// The numbers that clients know positions by. Thread-safe.
//
// They are the positions themselves until commits are given up, by an operator's word or a restore.
// The log then reuses the lost commits' positions, so from there on the numbers jump ahead of any
// that those commits had, and a number in the jump is refused.
#pragma once

#include <atomic>
#include <vector>

#include "base/ids.h"
#include "base/spin_lock.h"
#include "log/history.h"

namespace baton::log {

class Numbering {
 public:
  void learn(std::vector<EpochStart> losses);

  Lsn number_of(Lsn position) const;
  // Throws SqlError (55000) if the number is from log that was given up, or if is_stranded().
  Lsn position_of(Lsn number) const;
  // Throws SqlError (55000) if only a jump that this log has not made could put `position` so far
  // beyond the primary's `end`. It is then from a history that has parted from this one.
  static void require_within_reach(Lsn position, Lsn end);
  // No loss before that number has had a later epoch.
  static Epoch latest_loss_before(Lsn number);
  // Where the log last went on after a loss, or zero.
  Lsn last_loss() const { return last_loss_.load(); }
  // This log has saved records that the primary's lacks, so no position need mean the same in both.
  bool is_stranded() const { return is_stranded_.load(); }
  void set_stranded(bool stranded) { is_stranded_ = stranded; }

 private:
  std::atomic<bool> is_stranded_ = false;
  std::atomic<Lsn> last_loss_{};
  mutable SpinLock lock_;
  std::vector<EpochStart> losses_ GUARDED_BY_LOCK(lock_);
};

}  // namespace baton::log
