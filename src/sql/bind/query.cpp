#include "sql/bind/query.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "sql/bind/coerce.h"
#include "sql/bind/containers.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/from.h"
#include "sql/bind/modify.h"
#include "sql/bind/select.h"
#include "sql/bind/skippable_part.h"

namespace baton::sql::binding {
namespace {

using State = CommonTable::State;

std::string_view operation_name(const ast::SetOperation& operation) {
  using Kind = ast::SetOperation::Kind;
  return operation.kind == Kind::kUnion       ? "UNION"
         : operation.kind == Kind::kIntersect ? "INTERSECT"
                                              : "EXCEPT";
}

void name_columns(CommonTable& table, std::vector<NamedValue> columns) {
  table.columns = std::move(columns);
  located(table.syntax->offset, [&] {
    rename_columns(table.columns, table.syntax->columns, "WITH query", table.syntax->name);
  });
}

void bind_common_table(Scope& scope, CommonTable& table, bool recursive) {
  Binder& binder = scope.binder;
  const ast::CommonTable& syntax = *table.syntax;
  table.state = recursive ? State::kBinding : State::kUnbound;
  const BoundQuery query = settle_columns(
      binder,
      bind_query(binder, &scope, *syntax.query, {.recursive = recursive ? &table : nullptr}));
  name_columns(table, query.columns);
  table.returns_rows = !syntax.query->is_write() || !query.columns.empty();
  table.state = State::kBound;
  table.id = binder.new_cte();

  using Materialize = ast::CommonTable::Materialize;
  scope.bound_tables.push_back(
      {table.id, syntax.name, with_column_ids(query),
       syntax.materialize == Materialize::kAlways  ? bound::Materialize::kAlways
       : syntax.materialize == Materialize::kNever ? bound::Materialize::kNever
                                                   : bound::Materialize::kDefault});
}

void bind_with(Scope& scope, const ast::Query& query, const QueryPlace& place) {
  scope.recursive = query.recursive;
  for (const ast::CommonTable& syntax : query.with) {
    if (std::ranges::any_of(scope.common_tables, [&](const CommonTable& other) {
          return other.syntax->name == syntax.name;
        })) {
      throw SqlError(sqlstate::kDuplicateAlias, "WITH query name \"{}\" specified more than once",
                     syntax.name)
          .at(syntax.offset);
    }
    if (syntax.query->is_write() && !place.outermost) {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "WITH clause containing a data-modifying statement must be at the top level")
          .at(syntax.offset);
    }
    scope.common_tables.push_back({.syntax = &syntax});
  }
  for (CommonTable& table : scope.common_tables) {
    if (table.state == State::kUnbound) {
      bind_common_table(scope, table, query.recursive);
    }
  }
}

// `reader` names a table of `owner` that is still being bound.
void check_self_reference(Scope& reader, const Scope& owner, CommonTable& table) {
  const std::string& name = table.syntax->name;
  if (table.state == State::kBinding) {
    throw SqlError(sqlstate::kInvalidRecursion,
                   "recursive query \"{}\" does not have the form non-recursive-term UNION [ALL] "
                   "recursive-term",
                   name);
  }
  const auto refuse = [&](std::string_view where) {
    throw SqlError(sqlstate::kInvalidRecursion,
                   "recursive reference to query \"{}\" must not appear {}", name, where);
  };
  if (table.state == State::kBindingStart) {
    refuse("within its non-recursive term");
  }
  const Scope* outermost = &reader;
  for (const Scope* level = &reader; level != &owner; level = level->parent) {
    if (!level->barrier_to_recursion.empty()) {
      refuse(fmt::format("within {}", level->barrier_to_recursion));
    }
    outermost = level;
  }
  if (outermost != table.definition) {
    throw unsupported("mutual recursion between WITH items");
  }
  if (++table.self_references > 1) {
    refuse("more than once");
  }
  reader.reads_own_rows = true;
}

BoundQuery bind_values(Scope& scope, const ast::Values& values) {
  const Override in_values(scope.clause, Clause{.name = "VALUES"});
  bound::Values result;
  result.rows.reserve(values.rows.size());
  for (const ast::ExprList& row : values.rows) {
    result.rows.push_back(bind_row_fields(scope, {row}));
    check_row_length(row, result.rows.back().size(), result.rows.front().size());
  }
  Binder& binder = scope.binder;
  std::vector<NamedValue> columns;
  ExprList cells(result.rows.size());
  for (std::size_t i = 0; i < result.rows.front().size(); ++i) {
    std::ranges::transform(result.rows, cells.begin(), [&](const ExprList& row) { return row[i]; });
    const Type type = coerce_to_common_type(binder, cells, "VALUES");
    for (std::size_t row = 0; row < cells.size(); ++row) {
      result.rows[row][i] = std::move(cells[row]);
    }
    const std::string_view name = binder.statement.arena.copy(fmt::format("column{}", i + 1));
    result.columns.push_back(binder.new_column(type, name));
    columns.push_back({name, binder.reference(result.columns.back())});
  }
  return {make_rel(std::move(result)), std::move(columns)};
}

// Casts both sides to their common types, and returns the operation's own columns.
std::vector<NamedValue> match_columns(Binder& binder, const ast::SetOperation& operation,
                                      BoundQuery& left, BoundQuery& right) {
  const std::string_view name = operation_name(operation);
  if (left.columns.size() != right.columns.size()) {
    throw SqlError(sqlstate::kSyntaxError, "each {} query must have the same number of columns",
                   name);
  }
  std::vector<NamedValue> columns;
  for (std::size_t i = 0; i < left.columns.size(); ++i) {
    ExprList pair{left.columns[i].expr, right.columns[i].expr};
    const bool compares = !operation.all || operation.kind != ast::SetOperation::Kind::kUnion;
    if (compares) {
      match_records(binder, pair[0], pair[1]);
    }
    const Type type = coerce_to_common_type(binder, pair, name);
    if (compares) {
      require_equality(binder, type);
    }
    left.columns[i].expr = pair[0];
    right.columns[i].expr = pair[1];
    columns.push_back(
        {left.columns[i].name, binder.reference(binder.new_column(type, left.columns[i].name))});
  }
  left = settle_columns(binder, std::move(left));
  right = settle_columns(binder, std::move(right));
  return columns;
}

void check_recursive_types(const CommonTable& table, const std::vector<NamedValue>& columns) {
  for (std::size_t i = 0; i < columns.size(); ++i) {
    const Type start = table.columns[i].expr->type;
    if (start != columns[i].expr->type) {
      throw SqlError(sqlstate::kDatatypeMismatch,
                     "recursive query \"{}\" column {} has type {} in non-recursive term but type "
                     "{} overall",
                     table.syntax->name, i + 1, types::format_type(start),
                     types::format_type(columns[i].expr->type))
          .with_hint("Cast the output of the non-recursive term to the correct type.");
    }
  }
}

// Whether the step's columns differ from the start's, and only in lacking a domain.
bool loses_domains(const CommonTable& table, const std::vector<NamedValue>& columns) {
  const auto type_of = [](const NamedValue& column) { return column.expr->type; };
  const auto is_or_has_base = [](Type start, Type all) {
    return start == all || start.base() == all;
  };
  return table.self_references > 0 &&
         !std::ranges::equal(table.columns, columns, {}, type_of, type_of) &&
         std::ranges::equal(table.columns, columns, is_or_has_base, type_of, type_of);
}

// Lets the right side of a UNION read the table that the UNION defines.
void begin_step(Binder& binder, CommonTable& table, const BoundQuery& start) {
  std::vector<NamedValue> columns = start.columns;
  for (NamedValue& column : columns) {
    column.origin = {};
    if (column.expr->type.id == TypeId::kUnknown) {
      column.expr = null_constant(TypeId::kText);
    }
  }
  name_columns(table, std::move(columns));
  table.id = binder.new_cte();
  table.state = State::kBindingStep;
}

BoundQuery bind_set_operation(Scope& scope, const ast::Query& query, CommonTable* recursive) {
  using Kind = ast::SetOperation::Kind;
  Binder& binder = scope.binder;
  const ast::SetOperation& operation = *query.as<ast::SetOperation>();
  if (operation.kind != Kind::kUnion) {
    recursive = nullptr;
  }
  if (recursive != nullptr) {
    recursive->state = State::kBindingStart;
    recursive->definition = &scope;
  }
  // A round's result must not shrink when the round before gave more rows.
  if (operation.all && operation.kind != Kind::kUnion) {
    scope.barrier_to_recursion = operation_name(operation);
  }
  BoundQuery left = bind_query(binder, &scope, *operation.left);
  if (operation.kind == Kind::kExcept) {
    scope.barrier_to_recursion = operation_name(operation);
  }
  if (recursive != nullptr) {
    begin_step(binder, *recursive, left);
  }
  BoundQuery right = bind_query(binder, &scope, *operation.right);
  std::vector<NamedValue> columns = match_columns(binder, operation, left, right);
  // PostgreSQL refuses this, but views of release 0.4.0 have it. The step must not take its own
  // unchecked values for a domain's.
  while (recursive != nullptr && loses_domains(*recursive, columns)) {
    recursive->self_references = 0;
    begin_step(binder, *recursive, {left.rel, columns});
    right = bind_query(binder, &scope, *operation.right);
    columns = match_columns(binder, operation, left, right);
  }

  if (recursive != nullptr && recursive->self_references > 0) {
    if (!query.order_by.empty() || query.limit || query.offset) {
      throw unsupported("ORDER BY, LIMIT or OFFSET in a recursive query");
    }
    check_recursive_types(*recursive, columns);
    return {make_rel(bound::Recursive{recursive->id, operation.all, with_column_ids(left),
                                      with_column_ids(right), ids_of(columns)}),
            columns};
  }
  const bound::SetKind kind = operation.kind == Kind::kUnion       ? bound::SetKind::kUnion
                              : operation.kind == Kind::kIntersect ? bound::SetKind::kIntersect
                                                                   : bound::SetKind::kExcept;
  return {make_rel(bound::SetOperation{kind, operation.all, with_column_ids(left),
                                       with_column_ids(right), ids_of(columns)}),
          columns};
}

BoundQuery bind_body(Scope& scope, const ast::Query& query, const QueryPlace& place) {
  if (query.as<ast::Select>()) {
    return bind_select(scope, query, place);
  }
  if (query.is_write()) {
    return bind_modify(scope, query);
  }
  if (const auto* values = query.as<ast::Values>()) {
    if (!query.locking.empty()) {
      throw SqlError(sqlstate::kFeatureNotSupported, "{} cannot be applied to VALUES",
                     lock_name(query.locking.front().strength));
    }
    return sort_and_limit(scope, query, bind_values(scope, *values));
  }
  if (place.lock || !query.locking.empty()) {
    throw SqlError(sqlstate::kFeatureNotSupported, "{} is not allowed with UNION/INTERSECT/EXCEPT",
                   lock_name(place.lock ? place.lock->strength : query.locking.front().strength));
  }
  return sort_and_limit(scope, query, bind_set_operation(scope, query, place.recursive));
}

}  // namespace

BoundQuery bind_query(Binder& binder, Scope* parent, const ast::Query& query,
                      const QueryPlace& place) {
  const Binder::Nesting nesting = binder.enter_query();
  Scope scope(binder, parent);
  const SkippablePart whole(binder);
  bind_with(scope, query, place);
  BoundQuery result = bind_body(scope, query, place);
  if (!has_one_source(query)) {
    whole.end();
  }
  if (!scope.bound_tables.empty()) {
    result.rel = make_rel(bound::With{std::move(scope.bound_tables), std::move(result.rel)});
  }
  return result;
}

BoundQuery settle_columns(Binder& binder, BoundQuery query) {
  ColumnMaker maker(binder);
  for (NamedValue& column : query.columns) {
    column.expr = maker.reference_for(settle_type(binder, column.expr), column.name);
  }
  query.rel = maker.compute(std::move(query.rel));
  return query;
}

BoundQuery separate_columns(Binder& binder, BoundQuery query) {
  query = settle_columns(binder, std::move(query));
  absl::flat_hash_set<ColumnId> seen;
  std::vector<bound::NamedExpr> copies;
  for (NamedValue& column : query.columns) {
    if (!seen.insert(column.expr->as<bound::ColumnRef>()->id).second) {
      copies.push_back({binder.new_column(column.expr->type, column.name), column.expr});
      column.expr = binder.reference(copies.back().id);
    }
  }
  if (!copies.empty()) {
    query.rel = make_rel(bound::Compute{std::move(query.rel), std::move(copies)});
  }
  return query;
}

bound::Query with_column_ids(const BoundQuery& query) { return {query.rel, ids_of(query.columns)}; }

const CommonTable* find_common_table(Scope& scope, std::string_view name) {
  for (Scope* level = &scope; level != nullptr; level = level->parent) {
    for (CommonTable& table : level->common_tables) {
      if (table.syntax->name != name || (table.state == State::kUnbound && !level->recursive)) {
        continue;
      }
      if (table.state == State::kUnbound) {
        bind_common_table(*level, table, true);
      } else if (table.state != State::kBound) {
        check_self_reference(scope, *level, table);
      }
      ++level->common_table_uses;
      return &table;
    }
  }
  return nullptr;
}

std::vector<NamedValue> copy_columns(Binder& binder, const std::vector<NamedValue>& columns) {
  std::vector<NamedValue> copies = columns;
  for (NamedValue& copy : copies) {
    copy.expr = binder.reference(binder.new_column(copy.expr->type, copy.name));
  }
  return copies;
}

std::vector<ColumnId> ids_of(const std::vector<NamedValue>& columns) {
  std::vector<ColumnId> ids;
  ids.reserve(columns.size());
  for (const NamedValue& column : columns) {
    ids.push_back(column.expr->as<bound::ColumnRef>()->id);
  }
  return ids;
}

void check_row_length(const ast::ExprList& row, std::size_t length, std::size_t wanted) {
  if (length != wanted) {
    throw SqlError(sqlstate::kSyntaxError, "VALUES lists must all be the same length")
        .at(row.front()->offset);
  }
}

}  // namespace baton::sql::binding
