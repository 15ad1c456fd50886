#include "sql/bind/bind.h"

#include "sql/bind/assignment.h"
#include "sql/bind/coerce.h"
#include "sql/bind/enum_names.h"
#include "sql/bind/expression.h"
#include "sql/bind/inlining.h"
#include "sql/bind/modify.h"
#include "sql/bind/query.h"
#include "sql/bound/whole_results.h"

namespace baton::sql {
namespace {

using binding::Binder;

bound::Command command_of(const ast::Query& query) {
  return query.as<ast::Insert>()   ? bound::Command::kInsert
         : query.as<ast::Update>() ? bound::Command::kUpdate
         : query.as<ast::Delete>() ? bound::Command::kDelete
         : query.as<ast::Merge>()  ? bound::Command::kMerge
                                   : bound::Command::kSelect;
}

}  // namespace

bound::Statement binding::bind_statement(Binder& binder, const ast::Query& query) try {
  const BoundQuery result =
      settle_columns(binder, bind_query(binder, nullptr, query, {.outermost = true}));
  binder.check_parameters_settled();
  bound::Statement& statement = binder.statement;
  statement.command = command_of(query);
  statement.root = result.rel;
  statement.returns_rows = !query.is_write() || !result.columns.empty();
  statement.output.reserve(result.columns.size());
  for (const auto& [name, expr, origin] : result.columns) {
    const Type type = expr->type.id == TypeId::kRecord ? TypeId::kRecord : expr->type;
    statement.output.push_back(
        {expr->as<bound::ColumnRef>()->id, std::string(name), type, origin.table, origin.number});
  }
  bound::mark_whole_results(statement, bound::Output::kAsBound);
  return std::move(statement);
} catch (SqlError& error) {
  name_enums(error, binder.catalog, binder.search_path);
  throw;
}

bound::Statement bind_query(const ast::Query& query, const BindContext& context) {
  Binder binder(context);
  return bind_statement(binder, query);
}

bound::Statement bind_query(const ast::Query& query, const BindContext& context,
                            std::span<const types::TypeId> parameter_types) {
  Binder binder(context);
  binder.allow_parameters(parameter_types);
  return bind_statement(binder, query);
}

std::optional<BoundScalar> bind_scalar(const ast::Query& query, types::Type wanted,
                                       const BindContext& context) try {
  const ast::Expr* expr = binding::only_expression_of(query);
  if (expr == nullptr) {
    return std::nullopt;
  }
  Binder binder(context);
  binding::Scope scope(binder, nullptr);
  const bound::ExprPtr value = bind_in_clause(scope, *expr, {.subqueries = false});
  bound::ExprPtr cast = wanted.id != types::TypeId::kInvalid && !types::is_record(wanted.id)
                            ? try_coerce(binder, value, wanted, types::CastContext::kAssignment)
                            : nullptr;
  cast = cast ? cast : settle_type(binder, value);
  return BoundScalar{std::move(binder.statement), std::move(cast)};
} catch (SqlError& error) {
  if (error.state == sqlstate::kFeatureNotSupported || error.state == sqlstate::kGroupingError ||
      error.state == sqlstate::kWindowingError) {
    return std::nullopt;  // If a query cannot have it either, binding that will say so.
  }
  name_enums(error, context.catalog, context.search_path);
  throw;
}

bound::Statement bind_copy_from(const catalog::Table& table,
                                std::span<const catalog::ColumnPosition> columns,
                                const BindContext& context) {
  binding::check_writable(table, "copy to");
  Binder binder(context);
  bound::ExternalRows rows;
  std::vector<bound::Assignment> given;
  const std::size_t need = binder.need(table, catalog::kInsert);
  for (const catalog::ColumnPosition position : columns) {
    binder.need_column(need, position);
    const catalog::Column& column = table.columns[position];
    rows.columns.push_back(binder.new_column(column.type, column.name));
    given.push_back({position, binder.reference(rows.columns.back())});
  }
  bound::Statement& statement = binder.statement;
  statement.command = bound::Command::kInsert;
  statement.returns_rows = false;
  statement.root =
      bound::make_rel(bound::Modify{.kind = bound::ModifyKind::kInsert,
                                    .table = &table,
                                    .input = bound::make_rel(std::move(rows)),
                                    .assignments = with_defaults(binder, table, std::move(given)),
                                    .result = new_table_columns(binder, table)});
  return std::move(statement);
}

void require_may_name(const catalog::Authority& role, std::string_view schema,
                      const catalog::Catalog& catalog) {
  if (const catalog::Schema* found = schema.empty() ? nullptr : catalog.find_schema(schema)) {
    role.require(*found, catalog::kUsage);
  }
}

bound::RowExpr bind_argument(const ast::Expr& argument, int number, types::Type type,
                             const BindContext& context) {
  Binder binder(context);
  binding::Scope scope(binder, nullptr);
  const bound::ExprPtr value =
      bind_in_clause(scope, argument, {.name = "EXECUTE parameters", .subqueries = false});
  bound::ExprPtr cast = try_coerce(binder, value, type, types::CastContext::kAssignment);
  if (!cast) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "parameter ${} of type {} cannot be coerced to the expected type {}", number,
                   binding::type_name(value->type), binding::type_name(type))
        .with_hint("You will need to rewrite or cast the expression.")
        .at(argument.offset);
  }
  return {std::move(cast), std::move(binder.statement.arena)};
}

}  // namespace baton::sql
