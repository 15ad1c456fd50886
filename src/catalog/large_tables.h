// Remembers which tables exceed 64 MB, so that a writer seldom has to measure one. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "catalog/shape.h"
#include "runtime/sync.h"

namespace baton::txn {
class Store;
}  // namespace baton::txn

namespace baton::catalog {

// Measures it. The caller keeps the table's trees from being freed.
bool is_large_now(txn::Store& store, const Table& table);

class LargeTables {
 public:
  // It measures again once it has been told of enough `new_bytes`. The caller keeps the table's
  // trees from being freed.
  bool includes(txn::Store& store, const Table& table, std::size_t new_bytes);

 private:
  struct Known {
    bool is_large = false;
    std::int64_t bytes_to_go = 0;
  };

  runtime::Mutex mutex_;
  absl::flat_hash_map<TreeId, Known> tables_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::catalog
