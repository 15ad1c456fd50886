// What a node's sessions share: catalogs by schema version, and counters. One for each txn::Store.
// Thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include "base/spin_lock.h"
#include "catalog/catalog.h"
#include "catalog/counters.h"
#include "catalog/large_tables.h"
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

  // True once in every so many calls, which writers of shapes make.
  bool is_time_to_erase_notes();

  Counters& counters() { return counters_; }
  LargeTables& large_tables() { return large_tables_; }

 private:
  static constexpr std::size_t kCachedCatalogs = 16;

  struct Version {
    txn::Snapshot seen;
    CatalogPtr catalog;
  };
  using VersionPtr = std::shared_ptr<const Version>;

  CatalogPtr find_cached(Lsn version);
  VersionPtr nearest_to(Lsn version);

  const CatalogPtr built_in_;
  std::atomic<std::uint64_t> writes_ = 0;
  Counters counters_;
  LargeTables large_tables_;
  runtime::Mutex loading_;  // So that a new version is read once, not by every session.
  SpinLock lock_;
  std::deque<VersionPtr> cache_ GUARDED_BY_LOCK(lock_);  // Newest use first.
};

}  // namespace baton::catalog
