// The transactions that a new primary finds unfinished in the log. Their stamps go on locking their
// rows, so the node opens at once and rolls them back in the background.
#pragma once

#include <list>

#include "txn/core.h"

namespace baton::txn {

class Orphans {
 public:
  // Call before any session can write.
  Orphans(Core& core, const ReplayState& state);

  // Undoes one page of one of them, each in turn, so that a huge one does not keep the others' rows
  // locked. Returns false once all have ended.
  bool step();

 private:
  struct Orphan {
    Participant participant;
    tree::VersionPageNumber first = 0;
    tree::VersionPageNumber end = 0;  // Of the pages that have yet to be undone.
  };

  Core& core_;
  std::list<Orphan> orphans_;
};

}  // namespace baton::txn
