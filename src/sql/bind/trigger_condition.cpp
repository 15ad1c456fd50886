#include "sql/bind/trigger_condition.h"

#include "sql/bind/expression.h"
#include "sql/bound/walk.h"
#include "sql/parse/parse.h"

namespace baton::sql {
namespace {

bound::ExprPtr bind_over_both_rows(binding::Binder& binder, const ast::ExprPtr& expr,
                                   const catalog::Table& table) {
  binding::Scope scope(binder, nullptr);
  scope.add_table(table, "old", new_table_columns(binder, table));
  scope.add_table(table, "new", new_table_columns(binder, table));
  return bind_condition(scope, expr, {.name = "trigger WHEN conditions", .subqueries = false},
                        "WHEN");
}

}  // namespace

ConditionDefinition define_trigger_condition(const ast::Expr& expr, const catalog::Table& table,
                                             const BindContext& context, const Renaming& renaming) {
  binding::Recording recording{.for_view = true, .renaming = renaming, .follows_columns = true};
  binding::Binder binder(context);
  binder.recording = &recording;
  const bound::ExprPtr value = bind_over_both_rows(binder, {ast::ExprPtr(), &expr}, table);
  const std::set<catalog::ColumnPosition>& named = recording.uses[table.oid];
  ConditionDefinition definition{to_sql(expr, recording.substitutions),
                                 {named.begin(), named.end()},
                                 std::move(recording.fields)};
  for (const bound::ColumnId id : free_columns(*value).list()) {
    (raw(id) < table.columns.size() ? definition.reads_old : definition.reads_new) = true;
    definition.reads_new_generated |= raw(id) >= table.columns.size() &&
                                      table.columns[raw(id) % table.columns.size()].is_generated();
  }
  return definition;
}

bound::RowExpr bind_trigger_condition(std::string_view sql, const catalog::Table& table,
                                      const catalog::Catalog& catalog) {
  const types::Context any_session;
  binding::Binder binder({catalog, {}, any_session});
  bound::ExprPtr value = binder.in_stored_text(
      [&] { return bind_over_both_rows(binder, parse_expression(sql), table); });
  return {std::move(value), std::move(binder.statement.arena)};
}

}  // namespace baton::sql
