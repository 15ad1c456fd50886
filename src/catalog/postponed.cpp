#include "catalog/postponed.h"

#include <algorithm>

namespace baton::catalog {
namespace {

SqlError awaits_upgrade(const Table& table, std::string_view kind, std::string_view name) {
  return SqlError(sqlstate::kObjectNotInPrerequisiteState,
                  R"({} "{}" of table "{}" awaits its upgrade)", kind, name, table.name)
      .with_hint(
          "The primary's log says why, and the runbook what to do. If room is short, the upgrade "
          "goes on by itself once there is more.");
}

}  // namespace

bool has_postponed_parts(const Table& table) {
  return std::ranges::any_of(table.columns, &Column::postponed) ||
         std::ranges::any_of(table.checks, &Check::postponed) ||
         std::ranges::count(table.indexes, IndexFault::kPostponed, &Index::fault) != 0;
}

bool is_postponed(const Table& table, const Index& index) {
  return index.fault == IndexFault::kPostponed ||
         std::ranges::any_of(index.uses,
                             [&](ColumnPosition at) { return table.columns[at].postponed; });
}

void require_upgraded(const Table& table, const Index& index) {
  if (is_postponed(table, index)) [[unlikely]] {
    throw awaits_upgrade(table, "index", index.name);
  }
}

void require_upgraded(const Table& table, ColumnPosition column) {
  if (table.columns[column].postponed) [[unlikely]] {
    SqlError error = awaits_upgrade(table, "column", table.columns[column].name);
    if (table.columns[column].is_generated()) {
      error.detail =
          "Its stored values are not what its expression gives now. To compute them again, drop "
          "the column and add it again, or UPDATE the columns that it is computed from and switch "
          "over. To keep them, use ALTER COLUMN ... DROP EXPRESSION.";
    }
    throw SqlError(error);
  }
}

SqlError not_populated(std::string_view view) {
  return SqlError(sqlstate::kObjectNotInPrerequisiteState,
                  "materialized view \"{}\" has not been populated", view)
      .with_hint("Use the REFRESH MATERIALIZED VIEW command.");
}

}  // namespace baton::catalog
