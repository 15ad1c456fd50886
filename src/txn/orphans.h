// The transactions that a new primary finds unfinished in the log. The node opens at once and rolls
// them back in the background, and whoever needs one of their rows sooner undoes that. A session's
// rollback that is large, cannot get at a page, or is paused, ends up here too. Room is kept for
// each until it is done.
#pragma once

#include <atomic>
#include <list>

#include "txn/core.h"
#include "txn/stranded.h"

namespace baton::txn {

class Orphans {
 public:
  // Call before any session can write.
  Orphans(Core& core, const ReplayState& state);

  // From any task. Takes over a writer whose versions are in `span`.
  void adopt(Participant& writer, VersionSpan span);

  // Whether it has so few that a session need not do a large rollback itself. From any task.
  bool has_time() const { return count_ < kMostWithTimeToSpare; }

  // Undoes one page of one of them, each in turn, so that a huge one does not keep the others' rows
  // locked. Returns false if there are none. Throws SqlError if a page is out of reach.
  bool step();

  // Has those that damage keeps from ending.
  Stranded& stranded() { return stranded_; }

 private:
  // Or sessions could make work faster than one thread undoes it.
  static constexpr std::size_t kMostWithTimeToSpare = 2;

  struct Orphan {
    Participant participant;
    tree::VersionPageNumber first = 0;
    tree::VersionPageNumber end = 0;             // Of the pages that have yet to be undone.
    tree::VersionPageNumber asked = UINT64_MAX;  // The pages from here on have been prefetched.
    bool has_met_damage = false;
  };

  void take_over(Orphan& orphan, VersionSpan span);
  void undo_next_page(Orphan& orphan);

  Core& core_;
  Stranded stranded_;
  std::list<Orphan> orphans_;           // Used by step() alone.
  std::atomic<std::size_t> count_ = 0;  // With the adopted.
  runtime::Mutex mutex_;
  std::list<Orphan> adopted_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::txn
