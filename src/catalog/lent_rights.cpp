#include "catalog/lent_rights.h"

#include <algorithm>
#include <utility>

#include "catalog/routine_reach.h"

namespace baton::catalog {

bool lends_rights_of(Oid role, const Catalog& catalog, std::vector<Oid> objects) {
  const Rights& rights = catalog.rights();
  return std::ranges::any_of(objects_reached(catalog, std::move(objects)), [&](Oid oid) {
    const Table* type = catalog.find_table(oid);
    const bool is_code = catalog.find_routine(oid) != nullptr ||
                         (type != nullptr && type->kind == TableKind::kDomain);
    const Authority* author = rights.find(rights.access(oid).owner);
    return is_code && author != nullptr && !author->is_member_of(role);
  });
}

}  // namespace baton::catalog
