// Looks up the parents of many rows together, so that their cache misses and disk reads overlap.
#pragma once

#include <exception>
#include <optional>
#include <string>
#include <vector>

#include "catalog/parent_check.h"

namespace baton::sql::ddl {

struct Orphan : std::exception {
  explicit Orphan(std::string_view packed) : packed(packed) {}

  std::string packed;  // The row's key, for catalog::unpack_key().
};

// Both calls throw Orphan for the first row that breaks the foreign key.
class OrphanSearch {
 public:
  OrphanSearch(const catalog::Catalog& catalog, const catalog::ForeignKey& key,
               const txn::View& view)
      : key_(key), view_(view), parents_(catalog, key) {}

  void add(std::span<const types::Value> row);
  void finish();

 private:
  const catalog::ForeignKey& key_;
  const txn::View& view_;
  catalog::ParentFinder parents_;
  std::vector<types::Value> values_;
  std::string buffer_;

  // Of the rows that wait.
  TreeId tree_{};
  Arena arena_;
  std::vector<std::string_view> sought_, packed_;
};

}  // namespace baton::sql::ddl
