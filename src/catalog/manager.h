// What a node's sessions share: catalogs by schema version, and counters. One for each txn::Store.
// Thread-safe.
#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "base/spin_lock.h"
#include "catalog/catalog.h"
#include "catalog/counters.h"
#include "runtime/sync.h"
#include "txn/view.h"

namespace baton::catalog {

class Manager {
 public:
  // The system tables are part of every catalog, and so are a superuser of this name and the
  // functions, without which no SQL can be bound.
  explicit Manager(std::vector<Table> system_tables, std::string superuser = "baton",
                   const types::Registry* functions = nullptr);

  // The catalog of a view whose transaction has not written to the catalog.
  CatalogPtr committed(const txn::View& view);

  // Reads whatever the view sees, and does not cache it.
  CatalogPtr load(const txn::View& view);

  Counters& counters() { return counters_; }

 private:
  static constexpr std::size_t kCachedCatalogs = 16;

  CatalogPtr find_cached(Lsn version);

  std::vector<TablePtr> system_tables_;
  std::string superuser_;
  const types::Registry* functions_;
  Counters counters_;
  runtime::Mutex loading_;  // So that a new version is read once, not by every session.
  SpinLock lock_;
  std::deque<std::pair<Lsn, CatalogPtr>> cache_;  // Guarded by lock_. Newest use first.
  CatalogPtr last_loaded_;  // Guarded by lock_. The next one shares its unchanged tables.
};

}  // namespace baton::catalog
