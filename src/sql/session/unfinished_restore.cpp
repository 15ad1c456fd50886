#include "sql/session/unfinished_restore.h"

namespace baton::sql {

void refuse_writes_to_half_restored(std::span<const catalog::Need> needs,
                                    const catalog::Catalog& catalog,
                                    const catalog::Authority& role) {
  if (role.is_superuser() || !role.has_privileges_of(catalog::kWriteAllDataRole)) [[likely]] {
    return;
  }
  const catalog::Schema* start = catalog.find_schema("baton_restore");
  const catalog::Table* end =
      start != nullptr ? catalog.find_relation(start->name, "done", {}).table : nullptr;
  if (end == nullptr) {
    return;
  }
  const catalog::Authority* restorer = role.rights().find(role.rights().access(end->oid).owner);
  for (const catalog::Need& need : needs) {
    const catalog::Oid oid = need.table->oid;
    if ((need.privilege & (catalog::kInsert | catalog::kUpdate | catalog::kDelete)) != 0 &&
        start->oid < oid && oid <= end->oid && !role.owns(oid) && restorer != nullptr &&
        restorer->owns(oid)) {
      throw catalog::permission_denied(catalog::kind_name(*need.table), need.table->name)
          .with_detail("Its restore has not finished.");
    }
  }
}

}  // namespace baton::sql
