#include "sql/ddl/catalog_memory.h"

#include "runtime/heap.h"
#include "runtime/heap_sizes.h"

namespace baton::sql::ddl {

CatalogMemory::CatalogMemory(const Context& context, For purpose)
    : session_(context.session),
      is_restoring_(context.is_restoring),
      share_(runtime::heap::share_of_the_catalog() / 8 *
             ((is_restoring_ ? 16 : 8) + (purpose == For::kRights ? 1 : 0))) {
  if (const std::size_t bytes = session_.newest_catalog()->bytes(); is_full(bytes)) {
    full_at_ = bytes;
  }
}

// What other transactions have added, or old versions still hold, shows only in the whole heap.
// Beside a small catalog, a full heap is the work of queries, and in a restore of its loads.
bool CatalogMemory::is_full(std::size_t bytes) const {
  const runtime::heap::Usage heap = runtime::heap::usage();
  return bytes > share_ || (!is_restoring_ && bytes > share_ / 4 && heap.used > heap.limit);
}

void CatalogMemory::require() const {
  if (full_at_ && is_full(*full_at_)) {
    throw SqlError(sqlstate::kOutOfMemory, "out of memory for definitions")
        .with_detail(fmt::format("Tables, roles and other objects take {} bytes. They may take {}, "
                                 "if statements leave that free.",
                                 *full_at_, share_))
        .with_hint("Give the node more memory, or drop what is not needed.");
  }
}

void CatalogMemory::require_if_grown() const {
  if (full_at_ && session_.newest_catalog()->bytes() > *full_at_) {
    require();
  }
}

}  // namespace baton::sql::ddl
