// Plans changes and row locks.
#include <algorithm>
#include <utility>

#include "catalog/key_reach.h"
#include "catalog/partitions.h"
#include "catalog/upserts.h"
#include "sql/plan/cost.h"
#include "sql/plan/implications.h"
#include "sql/plan/recheck_builder.h"
#include "sql/plan/side_effects.h"

namespace baton::sql::plan {
namespace {

// A MERGE checks a row again to find out whether it still matches.
RelPtr matches_of(const bound::Rel& merge_input) {
  bound::Join join = *merge_input.as<bound::Join>();
  join.kind = bound::JoinKind::kInner;
  return make_rel(std::move(join));
}

bool is_list_of_values(const Node& node) {
  return !has_subquery(node) && (node.as<Values>() != nullptr || (node.as<Project>() != nullptr &&
                                                                  is_list_of_values(node.input())));
}

bool is_row_by_key(const Node& node) {
  const auto* scan = node.as<TableScan>();
  if (scan == nullptr || !scan->is_lookup() || has_subquery(node)) {
    return false;
  }
  return (scan->index->is_primary() && !scan->filter) ||
         std::ranges::all_of(scan->prefix, &KeyMatch::is_single);
}

catalog::RowChanges changes_of(const bound::Modify& change) {
  catalog::RowChanges changes{change.table};
  const auto add = [&](std::optional<bound::ModifyKind> kind,
                       std::span<const bound::Assignment> assignments) {
    changes.inserts |= kind == bound::ModifyKind::kInsert;
    changes.erases |= kind == bound::ModifyKind::kDelete;
    if (kind == bound::ModifyKind::kUpdate) {
      std::ranges::transform(assignments, std::back_inserter(changes.assigned),
                             &bound::Assignment::column);
    }
  };
  add(change.kind, change.assignments);
  if (change.on_conflict) {
    add(bound::ModifyKind::kUpdate, change.on_conflict->assignments);
  }
  for (const bound::MergeAction& action : change.actions) {
    add(action.kind, action.assignments);
  }
  return changes;
}

void add_once(std::vector<catalog::Oid>& tables, catalog::Oid table) {
  if (std::ranges::count(tables, table) == 0) {
    tables.push_back(table);
  }
}

}  // namespace

std::vector<catalog::RowChanges> writers_of(const bound::Modify& change) {
  return {change.kind == bound::ModifyKind::kMerge ? 2U : 1U, changes_of(change)};
}

// An insert's checks see only its own values, and its foreign keys only whether parents exist. An
// update or a delete makes sure of its row as it runs (exec/update.cpp).
txn::Reveals what_count_reveals(const Plan& plan) {
  const Node& root = *plan.root;
  const auto* modify = root.as<Modify>();
  if (modify == nullptr || modify->returns_rows || has_subquery(root)) {
    return txn::Reveals::kContents;
  }
  const bound::Modify& change = *modify->change;
  const catalog::Table& table = *change.table;
  if (change.on_conflict || table.row_security.enabled) {
    return txn::Reveals::kContents;
  }
  if (change.kind == bound::ModifyKind::kInsert) {
    return is_list_of_values(root.input()) ? txn::Reveals::kExistence : txn::Reveals::kContents;
  }
  const bool is_bounded = table.partitioning || table.partition_of != catalog::kNoOid;
  const bool looks_for_children =
      !table.referenced_by.empty() &&
      (change.kind == bound::ModifyKind::kDelete ||
       catalog::lock_to_assign(table, changes_of(change).assigned) == txn::LockMode::kUpdate);
  return change.kind != bound::ModifyKind::kMerge && !is_bounded && !looks_for_children &&
                 is_row_by_key(root.input())
             ? txn::Reveals::kExistence
             : txn::Reveals::kContents;
}

void Planner::note_written(const catalog::Table& table) {
  add_once(plan_.target_tables, table.oid);
  add_once(plan_.written_tables, table.oid);
}

NodePtr Planner::plan_op(const bound::Lock& lock, Request request) {
  const RelPtr input =
      request.filters.empty()
          ? lock.input
          : make_rel(bound::Filter{lock.input, all_of(std::move(request.filters))});
  std::vector<ColumnId> rows;
  rows.reserve(lock.targets.size());
  for (const bound::LockTarget& target : lock.targets) {
    rows.push_back(target.row);
  }
  RecheckBuilder builder(statement(), catalog(), input, rows);
  plan_.rewritten.push_back(builder.input());
  Request below{
      request.needed | builder.carried() | ColumnSet(rows), {}, request.order, request.goal};
  Lock step{lock.targets, builder.take()};
  for (const bound::Scan* scan : step.recheck.tables) {
    note_written(*scan->table);
  }
  Node node = passing(std::move(step), plan(builder.input(), std::move(below)), cost::kLookup);
  node.columns = keep_needed(node.columns, request.needed);
  node.order.clear();  // A row that was changed meanwhile comes out with its new values.
  return make_node(std::move(node));
}

// Leaves the arbiters whose predicates the statement implies.
const bound::Modify* Planner::with_implied_arbiters(const bound::Modify* written) {
  if (!written->on_conflict || !written->on_conflict->index_condition) {
    return written;
  }
  bound::Modify change = *written;
  bound::OnConflict& conflict = *change.on_conflict;
  const bound::Scan row{change.table, "", conflict.existing};
  const auto dropped = std::erase_if(conflict.arbiters, [&](const catalog::Index* index) {
    return !implies_predicate(*this, row, *index, {conflict.index_condition});
  });
  if (dropped != 0 && has_parameter(*conflict.index_condition)) {
    plan_.use_of_values = UseOfValues::kRequired;
  } else if (conflict.arbiters.empty()) {
    throw SqlError(
        sqlstate::kInvalidColumnReference,
        "there is no unique or exclusion constraint matching the ON CONFLICT specification");
  }
  return plan_.rewritten.emplace_back(make_rel(std::move(change)))->as<bound::Modify>();
}

NodePtr Planner::plan_op(const bound::Modify& written, Request request) {
  const bound::Modify& change = *with_implied_arbiters(&written);
  modifies_ = true;
  note_written(*change.table);
  for (const catalog::Oid table : catalog::reach_of(*plan_.catalog, changes_of(change)).tables) {
    add_once(plan_.written_tables, table);
  }
  const bool inserts = change.kind == bound::ModifyKind::kInsert;
  const ColumnSet needed = request.needed | columns_of(request.filters);
  Modify step{.change = &change,
              .returns_rows = in_cte_ || statement().returns_rows,
              .counts_rows = !in_cte_};
  ColumnSet read = inserts ? ColumnSet() : needed;
  for (const bound::Assignment& assignment : change.assignments) {
    read.add(free_columns(*assignment.value));
  }
  RelPtr input = change.input;
  for (const bound::MergeAction& action : change.actions) {
    read.add(action.condition ? free_columns(*action.condition) : ColumnSet());
    for (const bound::Assignment& assignment : action.assignments) {
      read.add(free_columns(*assignment.value));
    }
  }
  if (!inserts) {
    const bool merges = change.kind == bound::ModifyKind::kMerge;
    RecheckBuilder builder(statement(), catalog(), merges ? matches_of(*input) : input,
                           {&change.row, 1});
    input = merges ? input : plan_.rewritten.emplace_back(builder.input());
    read.add(builder.carried());
    read.add(change.row);
    step.recheck = builder.take();
  }
  Node node = passing(std::move(step), plan(input, Request::of(std::move(read))), cost::kWriteRow);
  node.columns = keep_needed(node.columns, inserts ? ColumnSet() : needed);
  std::ranges::copy(keep_needed(change.result, needed), std::back_inserter(node.columns));
  node.order.clear();
  return filter(make_node(std::move(node)), std::move(request.filters), request.needed);
}

}  // namespace baton::sql::plan
