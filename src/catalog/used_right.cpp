#include "catalog/used_right.h"

namespace baton::catalog {

bool UsedRight::is_role_of(const Authority& holder) const {
  return on == On::kAdmin    ? holder.is_admin_of(object)
         : on == On::kMember ? holder.is_member_of(object)
                             : holder.has_privileges_of(object);
}

Privileges UsedRight::held_on_dropped(const Authority& holder) const {
  const Securable kind = any_of == kExecute                   ? Securable::kRoutine
                         : (any_of & (kUsage | kCreate)) != 0 ? Securable::kSchema
                                                              : Securable::kTable;
  Privileges held = holder.held(object, kind);
  const std::vector<Acl>& columns = holder.rights().access(object).columns;
  for (std::size_t position = 0; position < columns.size(); ++position) {
    if (on == On::kAnyColumn || (on == On::kColumn && position == column)) {
      held |= holder.held(columns[position]);
    }
  }
  return held;
}

bool UsedRight::is_lost(const Catalog& newest) const {
  const Rights& rights = newest.rights();
  if (through_view != kNoOid && newest.find_table(through_view) == nullptr &&
      rights.access(through_view).dropped_by == TxnId{}) {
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
    } else if (column < table->columns.size()) {
      held = holder.held(*table, column);
    }
  } else if (newest.find_routine(object) != nullptr) {
    held = holder.held(object, Securable::kRoutine);
  } else if (newest.find_schema(object) != nullptr) {
    held = holder.held(object, Securable::kSchema);
  } else if (object == kDatabase) {
    held = holder.held(object, Securable::kDatabase);
  } else if (rights.access(object).dropped_by != TxnId{}) {
    held = held_on_dropped(holder);
  }
  return (held & any_of) == 0;
}

}  // namespace baton::catalog
