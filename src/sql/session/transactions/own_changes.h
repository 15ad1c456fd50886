// The names and columns that a session's functions have given to relations. Readers take no lock,
// so any other change that a running function meets is another session's, which it cannot expect.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/shape.h"

namespace baton::sql {

class OwnChanges {
 public:
  // Call under the relation's lock. `before` is null for a new one.
  void note(const catalog::Table* before, const catalog::Table& after);
  // For a change of columns that an open query still gives, which PostgreSQL refuses. Those rows
  // can go into any table, so from now on every change counts as another session's.
  void disown() { is_disowned_ = true; }
  void clear() {
    runs_.clear();
    is_disowned_ = false;
  }

  // Whether no other session's change lies between two versions of a relation. For two relations
  // that have had one name, whether this session has made or changed either.
  bool explain(const catalog::Table& one, const catalog::Table& other) const;
  // Whether they differ, by this session's changes alone.
  bool have_changed(const catalog::Table& from, const catalog::Table& to) const {
    return names_of(from) != names_of(to) && explain(from, to);
  }

 private:
  using Names = std::vector<std::string>;  // Its own, then each column's. Empty for a dropped one.

  static Names names_of(const catalog::Table& table);

  std::map<catalog::Oid, std::vector<Names>> runs_;  // Since another session's last change.
  bool is_disowned_ = false;
};

}  // namespace baton::sql
