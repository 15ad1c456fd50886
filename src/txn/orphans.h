// The transactions that a new primary finds unfinished in the log. Their stamps go on locking their
// rows, so the node opens at once and rolls them back in the background.
#pragma once

#include <list>
#include <stop_token>

#include "txn/core.h"

namespace baton::txn {

class Orphans {
 public:
  // Call before any session can write.
  Orphans(Core& core, const ReplayState& state);

  // Takes a page of each in turn, so that a huge one does not keep the others' rows locked.
  void roll_back(const std::stop_token& stop);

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
