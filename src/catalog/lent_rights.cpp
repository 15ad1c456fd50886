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

bool has_owners_rights(const Rights& rights, Oid object, Oid other) {
  const Authority* owner = rights.find(rights.access(object).owner);
  return owner != nullptr && owner->is_member_of(rights.access(other).owner);
}

bool imposes(const Table& table, std::string_view sql, bool for_index) {
  if (!for_index) {
    return std::ranges::count(table.checks, sql, &Check::sql) != 0 ||
           std::ranges::count(table.columns, sql, &Column::generated_sql) != 0;
  }
  const auto has_it = [&](const Index& index) {
    return index.predicate_sql == sql ||
           std::ranges::count(index.parts, sql, &IndexPart::expression_sql) != 0;
  };
  return std::ranges::any_of(table.indexes, has_it) ||
         (table.partitioning && has_it(table.partitioning->key));
}

}  // namespace baton::catalog
