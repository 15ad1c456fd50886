// The child's side of a foreign key: a row that names a parent needs that parent to exist.
//
// The parent is locked with kKeyShare, which keeps it from being deleted or changing its key but
// does not queue behind updates to its other columns.
#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/write_context.h"
#include "types/value.h"

namespace baton::catalog {

// What one statement may remember for each foreign key until it ends.
inline constexpr std::size_t kMaxPendingKeyBytes = std::size_t{128} << 20;
void check_pending_size(const ForeignKey& key, std::size_t bytes);

// Looks for parents. Values are given in the order of the foreign key's columns.
class ParentFinder {
 public:
  ParentFinder(const Catalog& catalog, const ForeignKey& key);

  // Whether the newest version of the parent table has the row, which is then locked.
  bool lock(const WriteContext& context, std::span<const types::Value> values);
  // Whether the view has the row.
  bool exists(const txn::View& view, std::span<const types::Value> values);

 private:
  void make_key(std::span<const types::Value> values);
  bool lock_newest(txn::Transaction& transaction, const txn::View& view);

  const Table& parent_;
  const Index& index_;
  std::vector<std::size_t> value_of_part_;
  std::string key_;
  std::string unused_;
};

// Copies the key's values out of a row. Returns how many are NULL.
std::size_t gather_key(std::span<const ColumnPosition> columns, std::span<const types::Value> row,
                       std::vector<types::Value>& values);

class ParentCheck {
 public:
  ParentCheck(const Catalog& catalog, const Table& child, const ForeignKey& key);

  const ForeignKey& key() const { return key_; }

  // A missing parent is looked for again by finish(), since the statement may yet insert it.
  void check(const WriteContext& context, std::span<const types::Value> row);
  void finish(const WriteContext& context);
  void abandon() { missing_.clear(); }

 private:
  const Catalog& catalog_;
  const Table& child_;
  const ForeignKey& key_;
  ParentFinder finder_;
  std::vector<types::Value> values_;
  std::string missing_;  // Packed values.
};

}  // namespace baton::catalog
