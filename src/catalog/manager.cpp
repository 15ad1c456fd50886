#include "catalog/manager.h"

#include <algorithm>
#include <mutex>

#include "base/schedule_point.h"
#include "catalog/shape_rows.h"
#include "runtime/heap.h"
#include "runtime/heap_sizes.h"

namespace baton::catalog {

Manager::Manager(std::vector<Table> system_tables, std::string superuser,
                 const types::Registry* functions)
    : superuser_(std::move(superuser)), functions_(functions) {
  for (Table& table : system_tables) {
    system_tables_.push_back(std::make_shared<const Table>(std::move(table)));
  }
  std::ranges::sort(system_tables_, {}, [](const TablePtr& table) { return table->oid; });
}

CatalogPtr Manager::committed(const txn::View& view) {
  const Lsn version = view.schema_version();
  if (CatalogPtr cached = find_cached(version)) {
    return cached;
  }
  const std::scoped_lock loading(loading_);
  if (CatalogPtr cached = find_cached(version)) {
    return cached;
  }
  const runtime::heap::Growth growth;
  CatalogPtr loaded = load(view);
  // Of large ones, only as many as fit in an eighth of the heap.
  const std::size_t fitting = runtime::heap::usage().limit / 8 / (growth.bytes() + 1);
  const std::size_t kept = std::clamp<std::size_t>(fitting, 2, kCachedCatalogs);
  schedule_point("catalog.loaded");
  std::vector<CatalogPtr> evicted;  // Freed after the spin lock is released.
  evicted.reserve(kCachedCatalogs);
  const std::scoped_lock lock(lock_);
  cache_.emplace_front(version, loaded);
  while (cache_.size() > kept) {
    evicted.push_back(std::move(cache_.back().second));
    cache_.pop_back();
  }
  return loaded;
}

CatalogPtr Manager::load(const txn::View& view) {
  CatalogPtr last;
  {
    const std::scoped_lock lock(lock_);
    last = last_loaded_;
  }
  StoredShapes shapes = read_shapes(view, last ? last->tables() : std::span<const TablePtr>());
  shapes.schemas.push_back({kSystemSchema, "pg_catalog"});
  shapes.schemas.push_back({kInformationSchema, "information_schema"});
  shapes.tables.insert(shapes.tables.begin(), system_tables_.begin(), system_tables_.end());
  auto rights = std::make_unique<const Rights>(std::move(shapes.roles), std::move(shapes.accesses),
                                               superuser_);
  CatalogPtr loaded = std::make_shared<const Catalog>(
      std::move(shapes.schemas), std::move(shapes.tables), std::move(shapes.publications),
      std::move(shapes.enums), std::move(rights), functions_);
  CatalogPtr replaced;  // Freed after the spin lock is released.
  const std::scoped_lock lock(lock_);
  replaced = std::exchange(last_loaded_, loaded);
  return loaded;
}

CatalogPtr Manager::find_cached(Lsn version) {
  const std::scoped_lock lock(lock_);
  const auto found = std::ranges::find(cache_, version, &std::pair<Lsn, CatalogPtr>::first);
  if (found == cache_.end()) {
    return nullptr;
  }
  std::rotate(cache_.begin(), found, found + 1);
  return cache_.front().second;
}

}  // namespace baton::catalog
