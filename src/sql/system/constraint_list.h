// A table's keys, checks and foreign keys as one list, which is how clients see them.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"

namespace baton::sql::system {

// One of the three pointers is set.
struct Constraint {
  catalog::Timing timing() const {
    return index != nullptr         ? index->timing
           : foreign_key != nullptr ? foreign_key->timing
                                    : catalog::Timing::kNotDeferrable;
  }
  bool is_deferrable() const { return timing() != catalog::Timing::kNotDeferrable; }
  bool is_deferred() const { return timing() == catalog::Timing::kDeferred; }

  catalog::Oid oid;
  std::string_view name;
  char type;  // pg_constraint.contype.
  std::span<const catalog::ColumnPosition> columns;
  bool validated;
  const catalog::Table* table;
  const catalog::Index* index = nullptr;
  const catalog::Check* check = nullptr;
  const catalog::ForeignKey* foreign_key = nullptr;
};

std::vector<Constraint> all_constraints(const catalog::Catalog& catalog);
std::vector<Constraint> constraints_of(std::span<const catalog::Table* const> tables);
std::optional<Constraint> find_constraint(const catalog::Catalog& catalog, catalog::Oid oid);

// information_schema, unlike pg_constraint, lists each NOT NULL of a user's table as a check.
struct NotNull {
  std::string name;
  const catalog::Table* table;
  const catalog::Column* column;
};
std::vector<NotNull> not_nulls_of(std::span<const catalog::Table* const> tables);

// Tools look for foreign keys only on tables with triggers, which is how PostgreSQL keeps them.
inline bool has_triggers(const catalog::Table& table) {
  return !table.triggers.empty() || !table.foreign_keys.empty() || !table.referenced_by.empty();
}

// "PRIMARY KEY", "UNIQUE", "CHECK" or "FOREIGN KEY".
std::string_view constraint_keyword(const Constraint& constraint);

}  // namespace baton::sql::system
