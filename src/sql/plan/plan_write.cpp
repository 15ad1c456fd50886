// Plans changes and row locks.
#include <algorithm>
#include <utility>

#include "base/error.h"
#include "sql/plan/cost.h"

namespace baton::sql::plan {
namespace {

using bound::JoinKind;

const bound::Scan* find_scan(const bound::Rel& rel, ColumnId row) {
  const auto* found = rel.as<bound::Scan>();
  if (found != nullptr) {
    return found->row == row ? found : nullptr;
  }
  for_each_input(
      rel, [&](const RelPtr& input) { found = found != nullptr ? found : find_scan(*input, row); });
  return found;
}

// Lists, from the bottom up, whatever lies between the target tables and the operator that locks
// them and depends on their columns.
class RecheckBuilder {
 public:
  RecheckBuilder(const bound::Rel& input, std::span<const ColumnId> rows) {
    for (const ColumnId row : rows) {
      const bound::Scan* scan = find_scan(input, row);
      if (scan == nullptr || scan->table->virtual_rows != nullptr) {
        throw unsupported("locking rows of this relation");
      }
      recheck_.tables.push_back(scan);
      fresh_.add(scan->columns);
    }
    affected_ = fresh_;
    walk(input);
  }

  // The columns that the steps need from the row as it was.
  ColumnSet carried() const { return read_ - fresh_; }
  Recheck take() { return std::move(recheck_); }

 private:
  bool is_affected(const ExprPtr& expr) {
    const ColumnSet columns = expr ? free_columns(*expr) : ColumnSet();
    if (!columns.overlaps(affected_)) {
      return false;
    }
    read_.add(columns);
    return true;
  }

  void require(const ExprPtr& condition) {
    if (is_affected(condition)) {
      recheck_.steps.emplace_back(Recheck::Require{condition});
    }
  }

  void walk_join(const bound::Join& join) {
    if (join.kind == JoinKind::kInner) {
      require(join.condition);
    } else if (join.kind == JoinKind::kSemi || join.kind == JoinKind::kAnti) {
      const bound::Subquery exists{bound::SubqueryKind::kExists,
                                   make_rel(bound::Filter{join.right, join.condition})};
      const ExprPtr test = make_expr(exists, types::TypeId::kBool);
      require(join.kind == JoinKind::kSemi ? test
                                           : make_expr(bound::Not{}, types::TypeId::kBool, {test}));
    } else if (is_affected(join.condition)) {
      const RelPtr& padded = join.kind == JoinKind::kRight ? join.left : join.right;
      const ColumnSet columns = usage_of(*padded).defined;
      affected_.add(columns);
      recheck_.steps.emplace_back(Recheck::NullUnless{join.condition, columns});
    }
  }

  // Returns whether a target is inside.
  bool walk(const bound::Rel& rel) {
    bool found = std::ranges::count(recheck_.tables, rel.as<bound::Scan>()) != 0;
    for_each_input(rel, [&](const RelPtr& input) { found |= walk(*input); });
    if (!found) {
      return false;
    }
    if (const auto* filter = rel.as<bound::Filter>()) {
      require(filter->condition);
    } else if (const auto* join = rel.as<bound::Join>()) {
      walk_join(*join);
    } else if (const auto* compute = rel.as<bound::Compute>()) {
      for (const NamedExpr& column : compute->columns) {
        if (is_affected(column.expr)) {
          recheck_.steps.emplace_back(column);
          affected_.add(column.id);
          fresh_.add(column.id);
        }
      }
    }
    return true;
  }

  Recheck recheck_;
  ColumnSet fresh_;     // Read or computed again.
  ColumnSet affected_;  // May differ from before.
  ColumnSet read_;
};

bool is_list_of_values(const Node& node) {
  return !has_subquery(node) && (node.as<Values>() != nullptr || (node.as<Project>() != nullptr &&
                                                                  is_list_of_values(node.input())));
}

bool is_row_by_key(const Node& node) {
  const auto* scan = node.as<TableScan>();
  return scan != nullptr && scan->is_lookup() && scan->index->is_primary() && !scan->filter &&
         !has_subquery(node);
}

}  // namespace

txn::Reveals what_count_reveals(const Plan& plan) {
  const Node& root = *plan.root;
  const auto* modify = root.as<Modify>();
  if (modify == nullptr || modify->returns_rows || has_subquery(root)) {
    return txn::Reveals::kContents;
  }
  const bound::Modify& change = *modify->change;
  const catalog::Table& table = *change.table;
  const bool constrained = !table.checks.empty() || !table.foreign_keys.empty() ||
                           !table.referenced_by.empty() || change.on_conflict;
  const bool plain = change.kind == bound::ModifyKind::kInsert ? is_list_of_values(root.input())
                                                               : is_row_by_key(root.input());
  return plain && !constrained ? txn::Reveals::kExistence : txn::Reveals::kContents;
}

void Planner::note_written(const catalog::Table& table) {
  if (std::ranges::count(plan_.written_tables, table.oid) == 0) {
    plan_.written_tables.push_back(table.oid);
  }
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
  RecheckBuilder builder(*input, rows);
  Request below{
      request.needed | builder.carried() | ColumnSet(rows), {}, request.order, request.goal};
  Lock step{lock.targets, builder.take()};
  for (const bound::Scan* scan : step.recheck.tables) {
    note_written(*scan->table);
  }
  Node node = passing(std::move(step), plan(input, std::move(below)), cost::kLookup);
  node.columns = keep_needed(node.columns, request.needed);
  node.order.clear();  // A row that was changed meanwhile comes out with its new values.
  return make_node(std::move(node));
}

NodePtr Planner::plan_op(const bound::Modify& change, Request request) {
  modifies_ = true;
  note_written(*change.table);
  const bool inserts = change.kind == bound::ModifyKind::kInsert;
  const ColumnSet needed = request.needed | columns_of(request.filters);
  Modify step{.change = &change,
              .returns_rows = in_cte_ || statement().returns_rows,
              .counts_rows = !in_cte_};
  ColumnSet read = inserts ? ColumnSet() : needed;
  for (const bound::Assignment& assignment : change.assignments) {
    read.add(free_columns(*assignment.value));
  }
  if (!inserts) {
    RecheckBuilder builder(*change.input, {&change.row, 1});
    read.add(builder.carried());
    read.add(change.row);
    step.recheck = builder.take();
  }
  Node node =
      passing(std::move(step), plan(change.input, Request::of(std::move(read))), cost::kWriteRow);
  node.columns = keep_needed(node.columns, inserts ? ColumnSet() : needed);
  std::ranges::copy(keep_needed(change.result, needed), std::back_inserter(node.columns));
  node.order.clear();
  return filter(make_node(std::move(node)), std::move(request.filters), request.needed);
}

}  // namespace baton::sql::plan
