#include "catalog/large_tables.h"

#include <mutex>

#include "tree/descent.h"
#include "txn/store.h"

namespace baton::catalog {

bool is_large_now(txn::Store& store, const Table& table) {
  constexpr std::uint64_t kLargeTableBytes = 64 << 20;
  const std::uint64_t pages = tree::estimate_pages(store.forest(), table.tree) +
                              tree::estimate_pages(store.forest(), table.large_value_tree);
  return pages * pages::kPageBytes > kLargeTableBytes;
}

bool LargeTables::includes(txn::Store& store, const Table& table, std::size_t new_bytes) {
  constexpr std::size_t kMostTables = 4096;
  constexpr std::int64_t kBytesBetweenLooks = 1 << 20;
  {
    const std::scoped_lock lock(mutex_);
    if (tables_.size() >= kMostTables) {
      tables_.clear();
    }
    Known& known = tables_[table.tree];
    known.bytes_to_go -= static_cast<std::int64_t>(new_bytes);
    if (known.is_large || known.bytes_to_go > 0) {
      return known.is_large;
    }
    known.bytes_to_go = kBytesBetweenLooks;
  }
  const bool is_large = is_large_now(store, table);
  const std::scoped_lock lock(mutex_);
  return tables_[table.tree].is_large = is_large;
}

}  // namespace baton::catalog
