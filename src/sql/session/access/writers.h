// The roles that may write a table, told apart by the settings that they log in with. An index's
// entries are right only for those under whose settings its functions give the same.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"

namespace baton::sql {

// Superusers and roles that cannot log in are left out. The catalog must outlive this.
class Writers {
 public:
  Writers(const catalog::Table& table, const catalog::Catalog& catalog);

  // One role for each set of settings. The owner is first, if it is among them.
  const std::vector<catalog::Oid>& kinds() const { return kinds_; }
  catalog::Oid owner() const { return owner_; }
  // None if the caller is like one of them, or nothing tells which to follow.
  catalog::Oid to_imitate(const catalog::Role& caller) const;

 private:
  using Stored = std::map<std::string, std::string_view>;
  Stored stored_for(const catalog::Role& role) const;

  const catalog::Rights& rights_;
  const catalog::Oid owner_;
  std::vector<catalog::Oid> kinds_;
  std::vector<Stored> settings_;  // Of each of those.
};

}  // namespace baton::sql
