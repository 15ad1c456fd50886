// The transactions that a new primary finds unfinished in the log. Their stamps go on locking their
// rows, so the node opens at once and rolls them back in the background. A session's rollback that
// cannot get at a page, or is paused, ends up here too. Room is kept for each until it is done.
#pragma once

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

  // Undoes one page of one of them, each in turn, so that a huge one does not keep the others' rows
  // locked. Returns false if there are none. Throws SqlError if a page is out of reach.
  bool step();

  // Has those that damage keeps from ending.
  Stranded& stranded() { return stranded_; }

 private:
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
  std::list<Orphan> orphans_;  // Used by step() alone.
  runtime::Mutex mutex_;
  std::list<Orphan> adopted_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::txn
