// Long key ranges in which one snapshot sees nothing, such as all that has been appended to a table
// since it was taken. Later scans with that snapshot jump over them. Kept in memory by each node
// for itself. Thread-safe.
//
// No change can make an entry visible to a snapshot that exists already, so a range stays true. It
// is not true of a transaction's own writes.
#pragma once

#include <list>
#include <string>

#include "base/ids.h"
#include "runtime/sync.h"

namespace baton::tree {

class UnseenRanges {
 public:
  struct Range {
    TreeId tree;
    Lsn snapshot;
    std::string lower;  // Included.
    std::string upper;  // Excluded.
  };

  // Notes the range, and returns its union with the known ones that it touches.
  Range add(Range range);

 private:
  runtime::Mutex mutex_;
  std::list<Range> ranges_ GUARDED_BY_LOCK(mutex_);  // The last used comes first.
};

}  // namespace baton::tree
