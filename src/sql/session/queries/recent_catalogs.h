// A cached plan keeps all of its catalog alive, with whatever has been dropped since, and that is
// in no cache's count of bytes. So a cache has entries for only a few catalogs.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "catalog/catalog.h"

namespace baton::sql {

class RecentCatalogs {
 public:
  // Call for each new entry. Returns the catalog whose entries must go, or null.
  const catalog::Catalog* add(const catalog::Catalog* used) {
    auto* const place = std::find(recent_.begin(), recent_.end() - 1, used);
    const catalog::Catalog* old = std::exchange(*place, used);
    std::rotate(recent_.begin(), place, place + 1);
    return old != used ? old : nullptr;
  }

 private:
  std::array<const catalog::Catalog*, 6> recent_{};  // The last used is first.
};

}  // namespace baton::sql
