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
  void clear() { runs_.clear(); }

  // Whether no other session's change lies between two versions of a relation. For two relations
  // that have had one name, whether this session has made or changed either.
  bool explain(const catalog::Table& one, const catalog::Table& other) const;

 private:
  using Names = std::vector<std::string>;  // Its own, then each column's. Empty for a dropped one.

  static Names names_of(const catalog::Table& table);

  std::map<catalog::Oid, std::vector<Names>> runs_;  // Since another session's last change.
};

}  // namespace baton::sql
