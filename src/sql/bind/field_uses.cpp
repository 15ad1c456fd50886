#include "sql/bind/field_uses.h"

#include <algorithm>

#include "sql/bind/routine_names.h"
#include "types/io.h"

namespace baton::sql::binding {

void record_field_uses(const Binder& binder, TypeId type, std::size_t first, std::size_t count) {
  if (binder.recording == nullptr || !types::is_row_type(type)) {
    return;
  }
  const catalog::Table* relation = binder.catalog.find_table(types::object_of(type));
  if (relation == nullptr || relation->is_type()) {  // A type that is in use cannot change at all.
    return;
  }
  const std::vector<catalog::ColumnPosition> live = relation->live_columns();
  for (std::size_t i = first; i < live.size() && i - first < count; ++i) {
    binder.recording->fields[relation->oid].read.insert(live[i]);
    // A view may read rows of its own type, which would look like a cycle.
    if (binder.recording->for_view && relation->view_sql.empty()) {
      binder.recording->uses[relation->oid].insert(live[i]);
    }
  }
}

void record_filled_row(const Binder& binder, TypeId type) {
  const catalog::Table* relation = relation_of_type(type, binder.catalog);
  if (binder.recording != nullptr && relation != nullptr && !relation->is_type()) {
    binder.recording->fields[relation->oid].fills_all = true;
  }
}

std::optional<std::size_t> renamed_field(const Binder& binder, TypeId type, std::string_view name) {
  if (binder.recording == nullptr) {
    return std::nullopt;
  }
  const Renaming& renaming = binder.recording->renaming;
  if (!renaming.column || type != types::row_type_of(renaming.relation)) {
    return std::nullopt;
  }
  const catalog::Table& relation = binder.catalog.table(renaming.relation);
  if (relation.columns[*renaming.column].name != name) {
    return std::nullopt;
  }
  const std::vector<catalog::ColumnPosition> live = relation.live_columns();
  return std::ranges::find(live, *renaming.column) - live.begin();
}

void record_new_name(const Binder& binder, const ast::FieldSelection& selection) {
  binder.recording->substitutions[&selection.name] =
      types::quote_identifier(binder.recording->renaming.name);
}

}  // namespace baton::sql::binding
