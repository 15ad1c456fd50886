#include "sql/bind/field_uses.h"

namespace baton::sql::binding {

void record_field_uses(const Binder& binder, TypeId type, std::size_t first, std::size_t count) {
  if (binder.recording == nullptr || !binder.recording->for_view || !types::is_row_type(type)) {
    return;
  }
  const catalog::Table* relation = binder.catalog.find_table(types::object_of(type));
  // A type that is in use cannot change at all. A view's columns keep their types, and it may read
  // rows of its own type.
  if (relation == nullptr || relation->is_type() || !relation->view_sql.empty()) {
    return;
  }
  const std::vector<catalog::ColumnPosition> live = relation->live_columns();
  for (std::size_t i = first; i < live.size() && i - first < count; ++i) {
    binder.recording->uses[relation->oid].insert(live[i]);
  }
}

}  // namespace baton::sql::binding
