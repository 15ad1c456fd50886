#include "sql/bind/scope.h"

namespace baton::sql::binding {
namespace {

// Tables of one name in two schemas can be told apart.
bool names_conflict(const RangeEntry& a, const RangeEntry& b) {
  const bool distinct_tables =
      a.table != nullptr && b.table != nullptr && a.table != b.table && !a.aliased && !b.aliased;
  return a.name_visible && b.name_visible && a.name == b.name && !distinct_tables;
}

}  // namespace

ScopeColumn* RangeEntry::witness() {
  for (ScopeColumn& column : columns) {
    if (table != nullptr && table->columns[column.origin.number - 1].not_null) {
      return &column;
    }
  }
  return marker ? &*marker : nullptr;
}

RangeEntry& Scope::add_entry(RangeEntry entry) {
  for (const RangeEntry& other : entries) {
    if (names_conflict(entry, other)) {
      throw SqlError(sqlstate::kDuplicateAlias, "table name \"{}\" specified more than once",
                     entry.name);
    }
  }
  if (entry.kind != RangeEntry::Kind::kJoin || entry.aliased) {
    for (ScopeColumn& column : entry.columns) {
      column.source = entries.size();
    }
  }
  binder.note_label(entry.aliased ? entry.name : "");
  return entries.emplace_back(std::move(entry));
}

RangeEntry& Scope::add_table(const catalog::Table& table, std::string_view alias,
                             std::span<const ColumnId> ids) {
  RangeEntry entry{
      .name = alias.empty() ? table.name : alias, .table = &table, .aliased = !alias.empty()};
  const std::size_t need = binder.need(table, catalog::kSelect);
  binder.statement.needs[need].only_for_columns = true;
  entry.columns.reserve(table.columns.size());
  for (std::size_t i = 0; i < table.columns.size(); ++i) {
    if (!table.columns[i].dropped) {
      entry.columns.push_back({.name = table.columns[i].name,
                               .id = ids[i],
                               .origin = {table.oid, static_cast<std::int16_t>(i + 1)},
                               .need = need,
                               .position = static_cast<catalog::ColumnPosition>(i)});
    }
  }
  return add_entry(std::move(entry));
}

ExprPtr Scope::value_of(const ScopeColumn& column) const {
  return column.merged ? column.merged : binder.reference(column.id);
}

void Scope::need_to_read(const ScopeColumn& column) const {
  if (column.need) {
    binder.need_column(*column.need, column.position);
  }
}

void Scope::note_outer_value(const bound::Expr& value) {
  if (const auto* column = value.as<bound::ColumnRef>()) {
    outer_columns.push_back(column->id);
  }
  for (const ExprPtr& part : value.args) {
    note_outer_value(*part);
  }
}

std::vector<ColumnId> new_table_columns(Binder& binder, const catalog::Table& table) {
  std::vector<ColumnId> ids;
  ids.reserve(table.columns.size());
  for (const catalog::Column& column : table.columns) {
    ids.push_back(binder.new_column(column.type, column.name));
    if (types::holds_rows(column.type.declared().id) && table.kind == catalog::TableKind::kTable &&
        !table.is_temporary()) {
      binder.validated_columns.insert(ids.back());
    }
  }
  return ids;
}

}  // namespace baton::sql::binding
