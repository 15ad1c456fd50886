#include "sql/bind/modify.h"

#include "sql/bind/assignment.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/from.h"
#include "sql/bind/insert.h"
#include "sql/bind/merge.h"
#include "sql/bind/targets.h"

namespace baton::sql::binding {
namespace {

const catalog::Table& resolve_target(Binder& binder, const ast::QualifiedName& name,
                                     std::string_view verb) {
  const catalog::Table& table = resolve_table(binder, name);
  check_writable(table, verb);
  return table;
}

// The rows that an UPDATE or DELETE changes. The table is the scope's first entry.
template <typename Change>
bound::Modify bind_affected_rows(Scope& scope, const Change& change, bound::ModifyKind kind,
                                 std::string_view verb) {
  const catalog::Table& table = resolve_target(scope.binder, change.table, verb);
  if (kind == bound::ModifyKind::kDelete) {
    scope.binder.need(table, catalog::kDelete);
  }
  bound::Scan scan = make_scan(scope.binder, table, change.alias);
  bound::Modify modify{.kind = kind, .table = &table, .row = scan.row};
  scan.only = change.table.only;
  scope.add_table(table, change.alias, scan.columns).lateral_forbidden = true;
  scope.entries.back().row = {.name = "tableoid", .id = scan.row};
  RelPtr rows = bind_from(scope, make_rel(std::move(scan)), change.from);
  scope.entries.front().lateral_forbidden = false;
  modify.input =
      filtered(std::move(rows), bind_condition(scope, change.where, {.name = "WHERE"}, "WHERE"));
  modify.result = new_table_columns(scope.binder, table);
  return modify;
}

// In RETURNING, the table's name means the row as it was written.
BoundQuery bind_returning(Scope& scope, bound::Modify modify, const std::string& alias,
                          const std::vector<ast::Target>& returning) {
  if (returning.empty()) {
    return {make_rel(std::move(modify))};
  }
  if (modify.kind == bound::ModifyKind::kInsert) {
    scope.add_table(*modify.table, alias, modify.result);
  }
  for (ScopeColumn& column : scope.entries.front().columns) {
    column.id = modify.result[column.origin.number - 1];
  }
  scope.clause = {.name = "RETURNING"};
  TargetList targets(scope, returning);
  targets.bind_all();
  return settle_columns(scope.binder, {make_rel(std::move(modify)), std::move(targets.values())});
}

}  // namespace

void check_writable(const catalog::Table& table, std::string_view verb) {
  switch (table.kind) {
    case catalog::TableKind::kTable:
      if (table.is_materialized()) {
        throw SqlError(sqlstate::kWrongObjectType, "cannot change materialized view \"{}\"",
                       table.name);
      }
      return;
    case catalog::TableKind::kView:
      throw SqlError(sqlstate::kFeatureNotSupported, "cannot {} view \"{}\"", verb, table.name)
          .with_detail("Updatable views are not supported.");
    case catalog::TableKind::kSequence:
      throw SqlError(sqlstate::kWrongObjectType, "cannot change sequence \"{}\"", table.name);
    case catalog::TableKind::kComposite:
      throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is a composite type", table.name);
    case catalog::TableKind::kSystem:
      throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied for table {}",
                     table.name);
  }
}

BoundQuery bind_modify(Scope& scope, const ast::Query& query) {
  if (const auto* insert = query.as<ast::Insert>()) {
    const catalog::Table& table = resolve_target(scope.binder, insert->table, "insert into");
    return bind_returning(scope, bind_insert(scope, *insert, table), insert->alias,
                          insert->returning);
  }
  if (const auto* update = query.as<ast::Update>()) {
    bound::Modify modify = bind_affected_rows(scope, *update, bound::ModifyKind::kUpdate, "update");
    modify.assignments = bind_set_list(scope, *modify.table, update->assignments, &modify.input);
    return bind_returning(scope, std::move(modify), update->alias, update->returning);
  }
  if (const auto* merge = query.as<ast::Merge>()) {
    return {make_rel(
        bind_merge(scope, *merge, resolve_target(scope.binder, merge->table, "merge into")))};
  }
  const ast::Delete& deletion = *query.as<ast::Delete>();
  return bind_returning(
      scope, bind_affected_rows(scope, deletion, bound::ModifyKind::kDelete, "delete from"),
      deletion.alias, deletion.returning);
}

}  // namespace baton::sql::binding
