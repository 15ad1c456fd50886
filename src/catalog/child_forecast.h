// Where triggers give each parent a turn of its own, a child table with no index on its key would
// be read once for each. This reads it once for many of the keys whose turns are to come.
//
// Invariant: a key has no more children than were found. Other transactions cannot add any, since
// its parent is locked, and this one tells of each that it adds. So if all that were found still
// have the key, they are all of its children.
#pragma once

#include <string>
#include <vector>

#include "catalog/child_finder.h"
#include "catalog/deferred_checks.h"

namespace baton::catalog {

class ChildForecast {
 public:
  // `next_key` gives keys that lie in the arena, and then an empty one.
  ChildForecast(DeferredChecks& checks, const Table& child, const ForeignKey& key,
                const txn::View& view, absl::FunctionRef<ChildFinder::Key(Arena&)> next_key);
  ChildForecast(const ChildForecast&) = delete;
  ChildForecast& operator=(const ChildForecast&) = delete;
  ~ChildForecast();

  bool covers(ChildFinder::Key key) const;
  // The rows' keys, for one that it covers. Null if they have to be looked for again.
  const std::vector<std::string>* children_of(ChildFinder::Key key, const txn::View& view);
  void note_new_child(Oid foreign_key, ChildFinder::Key key);

 private:
  struct Children {
    std::vector<std::string> rows;
    bool has_more = false;
  };

  DeferredChecks& checks_;
  const TreeId tree_;
  const Oid foreign_key_;
  ChildFinder finder_;
  std::vector<Children> found_;  // By the finder's numbers, as far as there was room.
};

}  // namespace baton::catalog
