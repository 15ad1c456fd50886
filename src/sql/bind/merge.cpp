#include "sql/bind/merge.h"

#include <algorithm>

#include "sql/bind/assignment.h"
#include "sql/bind/expression.h"
#include "sql/bind/from.h"
#include "sql/bind/insert.h"
#include "sql/bind/row_security.h"

namespace baton::sql::binding {
namespace {

using bound::ModifyKind;

void check_reachable(std::span<const ast::MergeAction> actions) {
  for (auto action = actions.begin(); action != actions.end(); ++action) {
    if (std::any_of(actions.begin(), action, [&](const ast::MergeAction& earlier) {
          return earlier.matched == action->matched && !earlier.condition;
        })) {
      throw SqlError(sqlstate::kSyntaxError,
                     "unreachable WHEN clause specified after unconditional WHEN clause");
    }
  }
}

// The table is the scope's last entry.
bound::MergeAction bind_action(Scope& scope, const ast::MergeAction& syntax,
                               const catalog::Table& table) {
  scope.entries.back().name_visible = scope.entries.back().columns_visible = syntax.matched;
  bound::MergeAction action{
      syntax.matched,
      bind_condition(scope, syntax.condition, {.name = "MERGE WHEN conditions"}, "WHEN")};
  if (const auto* insert = std::get_if<ast::Insert>(&syntax.change)) {
    action.kind = ModifyKind::kInsert;
    action.assignments = bind_insert(scope, *insert, table).assignments;
    if (!scope.sets.empty()) {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "set-returning functions are not allowed in MERGE");
    }
  } else if (const auto* update = std::get_if<ast::Update>(&syntax.change)) {
    action.kind = ModifyKind::kUpdate;
    action.assignments =
        bind_set_list(scope, table, scope.entries.back().name, update->assignments, nullptr);
  } else if (std::holds_alternative<ast::Delete>(syntax.change)) {
    action.kind = ModifyKind::kDelete;
    scope.binder.need(table, catalog::kDelete);
  } else {
    scope.binder.need(table, catalog::kSelect);
  }
  return action;
}

// An action fails for a row that it may not change, where UPDATE and DELETE would pass over that.
void check_merged_rows(Binder& binder, const bound::Scan& scan, bound::Modify& modify) {
  modify.result = new_table_columns(binder, *scan.table);
  for (bound::MergeAction& action : modify.actions) {
    if (action.kind == ModifyKind::kInsert) {
      modify.inserted_check = new_row_check(binder, modify, "a");
    } else if (action.kind) {
      const bool updates = action.kind == ModifyKind::kUpdate;
      const ExprPtr allows = allows_old_row(binder, *scan.table, scan.columns, updates ? "w" : "d");
      action.condition = only_if(action.condition, require_allowed(binder, *scan.table, allows));
      if (updates) {
        modify.updated_check = new_row_check(binder, modify, "wr");
      }
    }
  }
}

}  // namespace

bound::Modify bind_merge(Scope& scope, const ast::Merge& merge, const catalog::Table& table) {
  if (scope.recursive) {
    throw SqlError(sqlstate::kSyntaxError, "WITH RECURSIVE is not supported for MERGE statement");
  }
  if (scope.parent != nullptr) {
    throw SqlError(sqlstate::kFeatureNotSupported, "MERGE not supported in WITH query");
  }
  if (!table.rules.empty()) {
    throw unsupported("MERGE into a table with rules");
  }
  check_reachable(merge.actions);
  const RelPtr source = bind_from(scope, nullptr, {merge.source});
  bound::Scan scan = make_scan(scope.binder, table, merge.alias);
  scan.only = merge.table.only;
  scope.add_table(table, merge.alias, scan.columns);
  const ExprPtr condition = bind_condition(scope, merge.condition,
                                           {.name = "JOIN conditions", .inlines = true}, "JOIN/ON");
  bound::Modify modify{.kind = ModifyKind::kMerge, .table = &table, .row = scan.row};
  for (const ast::MergeAction& action : merge.actions) {
    modify.actions.push_back(bind_action(scope, action, table));
  }
  const bool only_matches = std::ranges::all_of(merge.actions, &ast::MergeAction::matched);
  modify.input =
      make_rel(bound::Join{only_matches ? bound::JoinKind::kInner : bound::JoinKind::kLeft, source,
                           allowed_rows(scope.binder, scan, "r"), condition});
  if (table.row_security.enabled) {
    check_merged_rows(scope.binder, scan, modify);
  }
  return modify;
}

}  // namespace baton::sql::binding
