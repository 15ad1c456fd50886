#include "sql/system/constraint_list.h"

#include <fmt/format.h>

namespace baton::sql::system {
namespace {

template <typename Visit>
void for_each_constraint(const auto& tables, Visit visit) {
  for (const auto& table : tables) {
    for (const catalog::Index& index : table->indexes) {
      if (index.constraint != catalog::IndexConstraint::kNone) {
        visit({index.constraint_oid, index.name,
               index.is_exclusion()          ? 'x'
               : index.is_declared_primary() ? 'p'
                                             : 'u',
               index.uses, true, &*table, &index});
      }
    }
    for (const catalog::Check& check : table->checks) {
      visit({check.oid, check.name, 'c', check.uses, check.validated, &*table, nullptr, &check});
    }
    for (const catalog::ForeignKey& key : table->foreign_keys) {
      visit({key.oid, key.name, 'f', key.columns, key.validated, &*table, nullptr, nullptr, &key});
    }
  }
}

}  // namespace

std::vector<Constraint> all_constraints(const catalog::Catalog& catalog) {
  std::vector<Constraint> all;
  for_each_constraint(catalog.tables(),
                      [&](const Constraint& constraint) { all.push_back(constraint); });
  return all;
}

std::vector<Constraint> constraints_of(std::span<const catalog::Table* const> tables) {
  std::vector<Constraint> all;
  for_each_constraint(tables, [&](const Constraint& constraint) { all.push_back(constraint); });
  return all;
}

std::optional<Constraint> find_constraint(const catalog::Catalog& catalog, catalog::Oid oid) {
  std::optional<Constraint> found;
  for_each_constraint(catalog.tables(), [&](const Constraint& constraint) {
    if (constraint.oid == oid) {
      found = constraint;
    }
  });
  return found;
}

std::vector<NotNull> not_nulls_of(std::span<const catalog::Table* const> tables) {
  std::vector<NotNull> all;
  for (const catalog::Table* table : tables) {
    for (const catalog::ColumnPosition position : table->live_columns()) {
      if (table->kind == catalog::TableKind::kTable && table->columns[position].not_null) {
        all.push_back({fmt::format("{}_{}_{}_not_null", table->schema, table->oid, position + 1),
                       table, &table->columns[position]});
      }
    }
  }
  return all;
}

std::string_view constraint_keyword(const Constraint& constraint) {
  if (constraint.index != nullptr) {
    return constraint.index->is_declared_primary() ? "PRIMARY KEY" : "UNIQUE";
  }
  return constraint.check != nullptr ? "CHECK" : "FOREIGN KEY";
}

}  // namespace baton::sql::system
