#include "catalog/used_right.h"

namespace baton::catalog {

bool UsedRight::is_role_of(const Authority& holder) const {
  return on == On::kAdmin    ? holder.is_admin_of(object)
         : on == On::kMember ? holder.is_member_of(object)
                             : holder.has_privileges_of(object);
}

bool UsedRight::is_lost(const Catalog& newest) const {
  const Rights& rights = newest.rights();
  if (through_view != kNoOid && newest.find_table(through_view) == nullptr) {
    return false;
  }
  const Authority& holder =
      rights.acting(through_view != kNoOid ? rights.access(through_view).owner : role);
  if (on >= On::kInherited) {
    return rights.find(object) != nullptr && !is_role_of(holder);
  }
  Privileges held = any_of;
  if (const Table* table = newest.find_table(object)) {
    if (on != On::kColumn) {
      held = on == On::kObject ? holder.held(*table) : holder.held_on_any_column(*table);
    } else if (column < table->columns.size() && !table->columns[column].dropped) {
      held = holder.held(*table, column);
    }
  } else if (newest.find_routine(object) != nullptr) {
    held = holder.held(object, Securable::kRoutine);
  } else if (newest.find_schema(object) != nullptr) {
    held = holder.held(object, Securable::kSchema);
  } else if (object == kDatabase) {
    held = holder.held(object, Securable::kDatabase);
  }
  return (held & any_of) == 0;
}

}  // namespace baton::catalog
