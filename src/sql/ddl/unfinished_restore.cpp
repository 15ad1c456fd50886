#include "sql/ddl/unfinished_restore.h"

namespace baton::sql::ddl {

void refuse_writes_to_half_restored(std::span<const catalog::Need> needs,
                                    const catalog::Catalog& catalog,
                                    const catalog::Authority& role) {
  if (role.is_superuser()) {
    return;
  }
  for (const catalog::Need& need : needs) {
    const bool writes = (need.privilege & (catalog::kInsert | catalog::kUpdate | catalog::kDelete |
                                           catalog::kTruncate)) != 0;
    const catalog::Schema* record = writes ? catalog.find_schema("baton_restore") : nullptr;
    if (record == nullptr || role.owns(record->oid)) [[likely]] {
      continue;
    }
    const catalog::Authority* restorer =
        role.rights().find(role.rights().access(record->oid).owner);
    if (restorer != nullptr && restorer->owns(need.table->oid) &&
        record->comment.find(fmt::format(" {} ", need.table->oid)) != std::string::npos) {
      throw catalog::permission_denied(catalog::kind_name(*need.table), need.table->name)
          .with_detail("Its restore has not finished.");
    }
  }
}

}  // namespace baton::sql::ddl
