#include "sql/bind/modify.h"

#include "sql/bind/assignment.h"
#include "sql/bind/coerce.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/from.h"
#include "sql/bind/insert.h"
#include "sql/bind/merge.h"
#include "sql/bind/row_security.h"
#include "sql/bind/targets.h"

namespace baton::sql::binding {
namespace {

const catalog::Table& resolve_target(Binder& binder, const ast::QualifiedName& name,
                                     std::string_view verb) {
  const catalog::Table& table = resolve_table(binder, name);
  check_writable(table, verb);
  return table;
}

void check_new_rows(Scope& scope, bound::Modify& modify) {
  if (modify.kind == bound::ModifyKind::kUpdate) {
    modify.updated_check =
        new_row_check(scope.binder, modify, commands_of(scope.binder, scope.entries.front(), 'w'));
  } else if (modify.kind == bound::ModifyKind::kInsert) {
    const bool reads_key = modify.on_conflict && !modify.on_conflict->names_no_key;
    modify.inserted_check =
        new_row_check(scope.binder, modify,
                      reads_key ? "ar" : commands_of(scope.binder, scope.entries.front(), 'a'));
    if (modify.on_conflict && !modify.on_conflict->assignments.empty()) {
      modify.updated_check = new_row_check(scope.binder, modify, "wr");
    }
  }
}

void apply_rules(bound::Modify& modify, bool returns_rows) {
  const catalog::ChangeKind kind =
      modify.kind == bound::ModifyKind::kInsert   ? catalog::kInsertChange
      : modify.kind == bound::ModifyKind::kUpdate ? catalog::kUpdateChange
                                                  : catalog::kDeleteChange;
  for (const catalog::Rule& rule : modify.table->rules) {
    if ((rule.ignored == kind && returns_rows) ||
        (modify.on_conflict && rule.ignored != catalog::kDeleteChange)) {
      throw unsupported("RETURNING or ON CONFLICT under a rule");
    }
    modify.input =
        rule.ignored == kind ? filtered(modify.input, bool_constant(false)) : modify.input;
  }
}

// The rows that an UPDATE or DELETE changes. The table is the scope's first entry.
template <typename Change>
bound::Modify bind_affected_rows(Scope& scope, const Change& change, bound::ModifyKind kind,
                                 std::string_view verb, const std::shared_ptr<bound::Rel>& target) {
  const catalog::Table& table = resolve_target(scope.binder, change.table, verb);
  if (kind == bound::ModifyKind::kDelete) {
    scope.binder.need(table, catalog::kDelete);
  }
  bound::Scan scan = make_scan(scope.binder, table, change.alias);
  bound::Modify modify{.kind = kind, .table = &table, .row = scan.row};
  scan.only = change.table.only;
  scope.add_table(table, change.alias, scan.columns).lateral_forbidden = true;
  scope.entries.back().row = {.name = "tableoid", .id = scan.row};
  *target = *make_rel(std::move(scan));
  RelPtr rows = bind_from(scope, target, change.from);
  scope.entries.front().lateral_forbidden = false;
  modify.input =
      filtered(std::move(rows),
               bind_condition(scope, change.where, {.name = "WHERE", .inlines = true}, "WHERE"));
  modify.result = new_table_columns(scope.binder, table);
  return modify;
}

// In RETURNING, the table's name means the row as it was written. Only after that is it known which
// policies the scan of the `target` needs.
BoundQuery bind_returning(Scope& scope, bound::Modify modify, const std::string& alias,
                          const std::vector<ast::Target>& returning, bound::Rel* target = nullptr) {
  const bool is_secured = modify.table->row_security.enabled;
  apply_rules(modify, !returning.empty());
  if (returning.empty() && !is_secured) {
    return {make_rel(std::move(modify))};
  }
  if (modify.kind == bound::ModifyKind::kInsert) {
    scope.add_table(*modify.table, alias, modify.result).row = {
        .name = "xmax",
        .merged = modify.on_conflict ? scope.binder.reference(modify.result.back())
                                     : int_constant(0, TypeId::kXid)};
  }
  for (ScopeColumn& column : scope.entries.front().columns) {
    column.id = modify.result[column.origin.number - 1];
  }
  scope.clause = {.name = "RETURNING"};
  TargetList targets(scope, returning);
  targets.bind_all();
  if (is_secured && target != nullptr) {
    *target = *allowed_rows(scope.binder, std::get<bound::Scan>(target->node),
                            commands_of(scope.binder, scope.entries.front(),
                                        modify.kind == bound::ModifyKind::kUpdate ? 'w' : 'd'));
  }
  if (is_secured) {
    check_new_rows(scope, modify);
  }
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
    case catalog::TableKind::kDomain:
      throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is a type", table.name);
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
  const auto target = std::make_shared<bound::Rel>();
  if (const auto* update = query.as<ast::Update>()) {
    bound::Modify modify =
        bind_affected_rows(scope, *update, bound::ModifyKind::kUpdate, "update", target);
    modify.assignments = bind_set_list(scope, *modify.table, scope.entries.front().name,
                                       update->assignments, &modify.input);
    return bind_returning(scope, std::move(modify), update->alias, update->returning, target.get());
  }
  if (const auto* merge = query.as<ast::Merge>()) {
    return {make_rel(
        bind_merge(scope, *merge, resolve_target(scope.binder, merge->table, "merge into")))};
  }
  const ast::Delete& deletion = *query.as<ast::Delete>();
  return bind_returning(
      scope, bind_affected_rows(scope, deletion, bound::ModifyKind::kDelete, "delete from", target),
      deletion.alias, deletion.returning, target.get());
}

}  // namespace baton::sql::binding
