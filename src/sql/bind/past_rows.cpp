#include "sql/bind/past_rows.h"

#include "sql/bind/coerce.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/routine_names.h"
#include "sql/bound/walk.h"

namespace baton::sql::binding {
namespace {

constexpr std::string_view kRowsAt = "baton_rows_at";

const catalog::Table& table_of_past_rows(const Binder& binder, const ExprPtr& row) {
  const catalog::Table* table =
      types::is_row_type(row->type.id) ? relation_of_type(row->type.id, binder.catalog) : nullptr;
  if (table == nullptr || table->is_type() || table->kind == catalog::TableKind::kView ||
      table->virtual_rows != nullptr || table->is_temporary()) {
    throw SqlError(sqlstate::kWrongObjectType,
                   "baton_rows_at() reads only permanent tables and materialized views")
        .with_hint("Name the table by its row type, as in NULL::accounts.");
  }
  return *table;
}

// As a subquery it is evaluated once, however often a join comes back for rows.
ExprPtr evaluated_once(Binder& binder, ExprPtr value) {
  if (const bound::Usage usage = bound::usage_of(*value);
      !usage.is_volatile || !usage.free().empty()) {
    return value;
  }
  const Type type = value->type;
  const ColumnId result = binder.new_column(type, "snapshot");
  return make_expr(bound::Subquery{bound::SubqueryKind::kScalar,
                                   make_rel(bound::Values{{result}, {{std::move(value)}}}), result},
                   type);
}

}  // namespace

std::optional<BoundQuery> bind_past_rows(Scope& scope, const ast::FromFunctions& functions,
                                         const ast::Alias& alias) {
  Binder& binder = scope.binder;
  const auto* call = functions.calls.front()->as<ast::FunctionCall>();
  if (call == nullptr || call->name.name != kRowsAt || call->arguments.size() != 2 ||
      (!call->name.schema.empty() && call->name.schema != "pg_catalog")) {
    return std::nullopt;
  }
  if (functions.calls.size() != 1 || functions.with_ordinality || !alias.column_types.empty() ||
      std::ranges::any_of(call->argument_names, [](const auto& name) { return !name.empty(); })) {
    throw unsupported("baton_rows_at() with other functions, ordinality, column types or names");
  }
  if (binder.recording != nullptr) {  // Its reader would get the rights of nobody's choosing.
    throw unsupported("baton_rows_at() in a view or other definition");
  }
  const Clause clause{.name = "the arguments of baton_rows_at()"};
  const catalog::Table& table =
      table_of_past_rows(binder, bind_in_clause(scope, *call->arguments[0], clause));
  const ExprPtr snapshot = coerce_argument(
      binder, bind_in_clause(scope, *call->arguments[1], clause), TypeId::kText, kRowsAt);
  bound::SetCall rows{make_expr(bound::Call{binder.catalog.functions().overloads(kRowsAt).front()},
                                TypeId::kRecord, {evaluated_once(binder, snapshot)})};
  BoundQuery query;
  for (const catalog::ColumnPosition position : table.live_columns()) {
    // An old value need not fit today's length, scale or domain, so storing it must check those.
    const catalog::Column& column = table.columns[position];
    rows.columns.push_back(binder.new_column(column.type.id, column.name));
    query.columns.push_back({column.name, binder.reference(rows.columns.back())});
  }
  query.rel = make_rel(bound::ExpandSets{
      .input = one_empty_row(), .calls = {rows}, .is_in_from = true, .past_of = &table});
  return query;
}

}  // namespace baton::sql::binding
