#include "catalog/shape.h"

#include <algorithm>

namespace baton::catalog {

const Index* Table::primary_key() const {
  const auto found = std::ranges::find_if(indexes, &Index::is_primary);
  return found != indexes.end() ? &*found : nullptr;
}

const Index* Table::declared_primary_key() const {
  const auto found = std::ranges::find_if(indexes, &Index::is_declared_primary);
  return found != indexes.end() ? &*found : nullptr;
}

bool Table::has_doubtful_key() const {
  const Index* key = declared_primary_key();
  const auto is_required = [&](ColumnPosition position) { return columns[position].not_null; };
  return key != nullptr && !(key->readable && std::ranges::all_of(key->uses, is_required));
}

bool Table::refuses_null(ColumnPosition position) const {
  const Index* key = declared_primary_key();
  return columns[position].not_null || columns[position].not_null_for_writers ||
         (key != nullptr && std::ranges::count(key->uses, position) != 0);
}

const Trigger* Table::find_trigger(Oid trigger) const {
  const auto found = std::ranges::find(triggers, trigger, &Trigger::oid);
  return found != triggers.end() ? &*found : nullptr;
}

const Index* Table::find_index(Oid index) const {
  const auto found = std::ranges::find(indexes, index, &Index::oid);
  return found != indexes.end() ? &*found : nullptr;
}

std::optional<ColumnPosition> Table::find_column(std::string_view column) const {
  for (std::size_t position = 0; position < columns.size(); ++position) {
    if (!columns[position].dropped && columns[position].name == column) {
      return position;
    }
  }
  return std::nullopt;
}

std::vector<ColumnPosition> Table::live_columns() const {
  std::vector<ColumnPosition> live;
  for (std::size_t position = 0; position < columns.size(); ++position) {
    if (!columns[position].dropped) {
      live.push_back(position);
    }
  }
  return live;
}

std::vector<Oid> dependencies_of(const Table& table) {
  std::vector<Oid> relations(table.sequence.owner_table != kNoOid ? 1 : 0,
                             table.sequence.owner_table);
  for (const Dependency& use : table.view_uses) {
    relations.push_back(use.relation);
  }
  for (const Column& column : table.columns) {
    relations.insert(relations.end(), column.default_uses.begin(), column.default_uses.end());
  }
  return relations;
}

}  // namespace baton::catalog
