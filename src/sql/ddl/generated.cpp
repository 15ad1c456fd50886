#include "sql/ddl/generated.h"

#include "base/forms.h"
#include "catalog/column_set.h"
#include "catalog/named_objects.h"
#include "catalog/parent_check.h"
#include "catalog/postponed.h"
#include "catalog/shape_rows.h"
#include "txn/store.h"

namespace baton::sql::ddl {

void set_generation(Edit& edit, Table& table, ColumnPosition position, const ast::Expr& expr) {
  Column& column = table.columns[position];
  ExpressionDefinition definition = edit.define(expr, ExpressionUse::kGeneration, table, &column);
  column.generated_sql = std::move(definition.sql);
  column.generated_uses = std::move(definition.columns);
  column.default_oid = edit.new_oid();
  for (const Column& each : table.columns) {
    for (const ColumnPosition used : each.generated_uses) {
      if (table.columns[used].is_generated()) {
        throw SqlError(sqlstate::kInvalidObjectDefinition,
                       "cannot use generated column \"{}\" in column generation expression",
                       table.columns[used].name)
            .with_detail("A generated column cannot reference another generated column.");
      }
    }
  }
}

void drop_generation(Edit& edit, Table& table, const ast::alter::DropExpression& action) {
  const ColumnPosition position = require_column(table, action.column);
  Column& column = table.columns[position];
  if (!column.is_generated()) {
    edit.skip_or_throw(action.if_exists,
                       {sqlstate::kObjectNotInPrerequisiteState,
                        R"(column "{}" of relation "{}" is not a stored generated column)",
                        column.name, table.name});
    return;
  }
  // This is the way to keep values that cannot be computed again, or that other rows refer to.
  if (catalog::names_routine(column.generated_sql) || !table.referenced_by.empty() ||
      !table.foreign_keys.empty()) {
    column.postponed = false;
  }
  catalog::require_upgraded(table, position);
  // Only under a generated key does a dump carry such rows.
  if (table.has_doubtful_key() && catalog::contains(table.declared_primary_key()->uses, position)) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   R"(the primary key of relation "{}" may have NULLs or duplicates)", table.name)
        .with_hint("Drop the key first, and add it again once its rows are mended.");
  }
  column.generated_sql.clear();
  column.generated_uses.clear();
  column.default_oid = catalog::kNoOid;
}

bool postpone_as_restored(Edit& edit, Table& table, const ast::alter::SetStorage& action) {
  if (!edit.context().is_of_restore || action.reset || action.options.size() != 1 ||
      action.options.front().name != "baton_postponed") {
    return false;
  }
  Column& column = table.columns[require_column(table, action.options.front().value.value_or(""))];
  if (!column.is_generated() || table.partitioning || table.is_temporary()) {
    return false;
  }
  // Release 0.5.0 would take the mark for leave to overwrite the values.
  if (!admits(edit.transaction().store().log().version(), NewForm::kUpgradeMarks)) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   R"(column "{}" of table "{}" awaits its upgrade, which needs cluster version 6)",
                   column.name, table.name)
        .with_hint("Run `baton raise-version`.");
  }
  column.postponed = true;
  return true;
}

std::vector<ColumnPosition> generated_from(const Table& table, ColumnPosition position) {
  std::vector<ColumnPosition> columns = table.live_columns();
  std::erase_if(columns, [&](ColumnPosition column) {
    return !catalog::contains(table.columns[column].generated_uses, position);
  });
  return columns;
}

void require_settable(const Table& table, const catalog::ForeignKey& key) {
  const bool sets_on_update = !catalog::refuses(key.on_update);
  const bool sets_on_delete =
      !catalog::refuses(key.on_delete) && key.on_delete != catalog::KeyAction::kCascade;
  for (const ColumnPosition column : key.columns) {
    if (table.columns[column].is_generated() && (sets_on_update || sets_on_delete)) {
      throw SqlError(sqlstate::kSyntaxError,
                     "invalid ON {} action for foreign key constraint containing generated column",
                     sets_on_update ? "UPDATE" : "DELETE");
    }
  }
}

}  // namespace baton::sql::ddl
