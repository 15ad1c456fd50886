#include "catalog/manager.h"

#include <algorithm>
#include <mutex>

#include "base/schedule_point.h"
#include "catalog/change_notes.h"
#include "catalog/shape_rows.h"
#include "runtime/heap.h"
#include "runtime/heap_sizes.h"

namespace baton::catalog {

Manager::Manager(std::vector<Table> system_tables, std::string superuser,
                 const types::Registry* functions)
    : built_in_(std::make_shared<const Catalog>(std::move(system_tables), std::move(superuser),
                                                functions)) {}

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
  const auto loaded = std::make_shared<const Version>(Version{view.snapshot(), load(view)});
  // Of large changes, only as many as fit in an eighth of the heap.
  const std::size_t fitting = runtime::heap::usage().limit / 8 / (growth.bytes() + 1);
  const std::size_t kept = std::clamp<std::size_t>(fitting, 2, kCachedCatalogs);
  schedule_point("catalog.loaded");
  std::vector<VersionPtr> evicted;  // Freed after the spin lock is released.
  evicted.reserve(kCachedCatalogs);
  const std::scoped_lock lock(lock_);
  cache_.push_front(loaded);
  while (cache_.size() > kept) {
    evicted.push_back(std::move(cache_.back()));
    cache_.pop_back();
  }
  return loaded->catalog;
}

// With no notes to go by, all the rows are read, but the unchanged ones are still shared.
CatalogPtr Manager::load(const txn::View& view) {
  const VersionPtr near = nearest_to(view.schema_version());
  const Catalog& known = near ? *near->catalog : *built_in_;
  std::optional<std::vector<std::uint64_t>> keys;
  if (near && near->seen.schema_version <= view.schema_version()) {
    keys = keys_changed_since(near->seen, view);
  }
  return known.with(keys ? read_changed_rows(view, known, *std::move(keys))
                         : read_changed_rows(view, known));
}

bool Manager::is_time_to_erase_notes() { return writes_++ % kKeptChangeNotes == 0; }

CatalogPtr Manager::find_cached(Lsn version) {
  const std::scoped_lock lock(lock_);
  const auto found = std::ranges::find(
      cache_, version, [](const VersionPtr& each) { return each->seen.schema_version; });
  if (found == cache_.end()) {
    return nullptr;
  }
  std::rotate(cache_.begin(), found, found + 1);
  return cache_.front()->catalog;
}

// The last one that is not later, or else the first.
Manager::VersionPtr Manager::nearest_to(Lsn version) {
  const auto distance = [&](const VersionPtr& each) {
    const Lsn other = each->seen.schema_version;
    return std::pair(other > version,
                     raw(std::max(other, version)) - raw(std::min(other, version)));
  };
  const std::scoped_lock lock(lock_);
  return cache_.empty() ? nullptr : *std::ranges::min_element(cache_, {}, distance);
}

}  // namespace baton::catalog
