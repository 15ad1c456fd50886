#include "sql/bind/assignment.h"

#include <algorithm>

#include "catalog/domains.h"
#include "sql/bind/coerce.h"
#include "sql/bind/comparison.h"
#include "sql/bind/containers.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/names.h"
#include "sql/parse/parse.h"

namespace baton::sql::binding {
namespace {

// Each nests its column's expression deeper.
constexpr int kMostAssignedParts = 100;

// What one column is set to.
struct Source {
  const ast::Expr* written;
  ExprPtr bound;          // If it is one of several values that `written` stands for.
  std::string_view name;  // Of such a one.
};

std::vector<NamedValue> bind_row_source(Scope& scope, const ast::Assignment& assignment,
                                        RelPtr* input) {
  if (input == nullptr) {
    throw unsupported("SET (...) = (SELECT ...) in ON CONFLICT or MERGE");
  }
  ColumnMaker maker(scope.binder);
  const ExprPtr row =
      maker.reference_for(bind_row_subquery(scope, *assignment.value->as<ast::Subquery>()->query));
  *input = maker.compute(std::move(*input));
  return record_fields(scope.binder, row);
}

std::vector<Source> sources_of(Scope& scope, const ast::Assignment& assignment, RelPtr* input) {
  using Values = std::vector<NamedValue>;
  std::vector<Source> sources;
  const auto add = [&](const ast::ExprPtr& written, const Values& values) {
    for (const NamedValue& value : values) {
      sources.push_back({written.get(), value.expr, value.name});
    }
  };
  if (assignment.spreads_row) {
    for (const ast::ExprPtr& field : assignment.value->as<ast::RowConstructor>()->fields) {
      const auto expanded = expand_star(scope, *field);
      add(field, expanded ? *expanded : Values(1));
    }
  } else {
    add(assignment.value,
        assignment.columns.size() > 1 ? bind_row_source(scope, assignment, input) : Values(1));
  }
  if (sources.size() != assignment.columns.size()) {
    throw SqlError(sqlstate::kSyntaxError, "number of columns does not match number of values")
        .at(assignment.value->offset);
  }
  return sources;
}

bound::Filling filling_of(const catalog::Table& table, const ast::Assignment& assignment,
                          const std::vector<Source>& sources) {
  bound::Filling filling{&table};
  for (std::size_t i = 0; i < sources.size(); ++i) {
    filling.values.push_back({std::string(sources[i].name), !sources[i].bound});
    filling.columns.push_back(find_assigned_column(table, assignment.columns[i]));
  }
  return filling;
}

void check_updatable(const catalog::Column& column, const ast::Expr& value) {
  if (column.is_generated() && !value.as<ast::Default>()) {
    throw SqlError(sqlstate::kGeneratedAlways, "column \"{}\" can only be updated to DEFAULT",
                   column.name)
        .with_detail(fmt::format("Column \"{}\" is a generated column.", column.name));
  }
  if (column.identity == catalog::Identity::kAlways && !value.as<ast::Default>()) {
    throw SqlError(sqlstate::kGeneratedAlways, "column \"{}\" can only be updated to DEFAULT",
                   column.name)
        .with_detail(fmt::format("Column \"{}\" is an identity column defined as GENERATED ALWAYS.",
                                 column.name));
  }
}

}  // namespace

catalog::ColumnPosition find_assigned_column(const catalog::Table& table,
                                             const ast::ColumnName& name) {
  if (const auto position = table.find_column(name.name)) {
    return *position;
  }
  throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist",
                 name.name, table.name)
      .at(name.offset);
}

ExprPtr default_value(Binder& binder, const catalog::Column& column) {
  if (column.identity != catalog::Identity::kNone) {
    const ExprPtr sequence = int_constant(column.identity_sequence, TypeId::kRegClass);
    return coerce_to_column(binder, call_operator(binder, "next value for", {sequence}), column);
  }
  const std::string& sql = catalog::default_of(column, binder.catalog);
  if (sql.empty()) {
    const ExprPtr null = null_constant(column.type.base());
    return column.is_generated() ? null : coerce(binder, null, column.type);
  }
  return binder.in_stored_text([&] {
    Scope no_columns(binder, nullptr);
    return coerce_to_column(binder, bind_expr(no_columns, *parse_expression(sql)), column);
  });
}

ExprPtr bind_column_value(Scope& scope, const ast::Expr& value, const catalog::Column& column) {
  if (value.as<ast::Default>()) {
    return default_value(scope.binder, column);
  }
  return located(value.offset,
                 [&] { return coerce_to_column(scope.binder, bind_expr(scope, value), column); });
}

std::vector<bound::Assignment> bind_set_list(Scope& scope, const catalog::Table& table,
                                             std::string_view name,
                                             const std::vector<ast::Assignment>& list,
                                             RelPtr* input) {
  const Override in_update(scope.clause, Clause{.name = "UPDATE"});
  std::vector<bound::Assignment> result;
  result.reserve(list.size());
  std::vector<catalog::ColumnPosition> parts;
  const std::size_t need = scope.binder.need(table, catalog::kUpdate);
  for (const ast::Assignment& assignment : list) {
    const std::vector<Source> sources = sources_of(scope, assignment, input);
    if (scope.binder.variables != nullptr && sources.size() > 1) {
      scope.binder.statement.fillings.push_back(filling_of(table, assignment, sources));
    }
    for (std::size_t i = 0; i < assignment.columns.size(); ++i) {
      const catalog::ColumnPosition position = find_assigned_column(table, assignment.columns[i]);
      const catalog::Column& column = table.columns[position];
      const ast::ExprPtr& part = assignment.columns[i].part;
      auto earlier = std::ranges::find(result, position, &bound::Assignment::column);
      if (earlier != result.end() && (!part || std::ranges::count(parts, position) == 0)) {
        throw SqlError(sqlstate::kSyntaxError, "multiple assignments to same column \"{}\"",
                       column.name);
      }
      scope.binder.need_column(need, position);
      const auto& [written, bound, unused] = sources[i];
      check_updatable(column, *written);
      if (!part) {
        result.push_back({position, bound ? coerce_to_column(scope.binder, bound, column)
                                          : bind_column_value(scope, *written, column)});
        continue;
      }
      if (written->as<ast::Default>()) {
        throw unsupported("setting an element or field to DEFAULT");
      }
      parts.push_back(position);
      if (std::ranges::count(parts, position) > kMostAssignedParts) {
        throw SqlError(sqlstate::kStatementTooComplex,
                       "more than {} assignments to parts of column \"{}\"", kMostAssignedParts,
                       column.name);
      }
      if (earlier == result.end()) {
        const ast::ExprPtr old =
            ast::make_expr(ast::ColumnRef{{std::string(name), column.name}}, part->offset);
        std::vector<catalog::Need>& needs = scope.binder.statement.needs;
        const Override not_read(needs, needs);  // Keeping the rest takes no SELECT.
        earlier = result.insert(earlier, {position, bind_expr(scope, *old)});
      }
      earlier->value =
          assign_part(scope, earlier->value, *part, bound ? bound : bind_expr(scope, *written));
    }
  }
  for (bound::Assignment& each : result) {
    if (std::ranges::count(parts, each.column) != 0) {
      each.value = coerce(scope.binder, each.value, table.columns[each.column].type);
    }
  }
  // PostgreSQL computes them in this order, which volatile calls can tell.
  std::ranges::sort(result, {}, &bound::Assignment::column);
  return result;
}

std::vector<bound::Assignment> with_defaults(Binder& binder, const catalog::Table& table,
                                             std::vector<bound::Assignment> given) {
  std::vector<bound::Assignment> all(table.columns.size());
  for (bound::Assignment& assignment : given) {
    all[assignment.column] = std::move(assignment);
  }
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (!all[i].value && !table.columns[i].dropped) {
      all[i] = {static_cast<catalog::ColumnPosition>(i), default_value(binder, table.columns[i])};
    }
  }
  std::erase_if(all, [](const bound::Assignment& assignment) { return !assignment.value; });
  return all;
}

}  // namespace baton::sql::binding
