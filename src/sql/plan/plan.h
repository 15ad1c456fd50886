// How a statement runs. A plan is immutable, and generic in its parameters unless plan_for_values()
// made it, so sessions can share it. It is valid for exactly the catalog that it was bound against,
// and keeps that alive.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/statement_writes.h"
#include "sql/bound/statement.h"
#include "txn/types.h"
#include "txn/view.h"

namespace baton::sql::plan {

struct Node;
using NodePtr = std::shared_ptr<const Node>;

struct TableSize {
  TreeId tree;
  double rows;
  std::optional<double> steady_share;  // If a cost depends on it.
};

// A subquery that stays inside an expression. Several expressions may share one, each with a test
// of its own, since a condition is rewritten on its way down to each branch of a set operation.
struct SubqueryPlan {
  // For an aggregate over the rows that equal some outer values: its result for all values at once.
  struct Grouped {
    const bound::Rel* query;  // It has a plan of its own, which gives `keys` and the result.
    std::vector<bound::ColumnId> keys;
    std::vector<bound::ExprPtr> operands;  // What each key must equal.
    double after_runs;                     // That many single runs cost about as much.
  };

  // For ANY, and an EXISTS that is run as one: what `use` tries each of the rows with. Else null.
  const bound::ExprPtr& test_for(const bound::Expr& use) const {
    return use.args.empty() ? exists_test : use.args.front();
  }

  NodePtr root;
  std::size_t number = 0;  // For EXPLAIN.
  std::vector<bound::ColumnId> outer_references;
  // Its result holds for as long as the outer references keep their values.
  bool repeatable = true;
  bound::ExprPtr exists_test;
  // If the test is all equalities: the query's sides, which go into a hash table.
  std::vector<bound::ExprPtr> keys;
  std::optional<Grouped> grouped;
};

class Statistics;

// Whether a run should have a plan for its parameters' values.
enum class UseOfValues : std::uint8_t { kNone, kMayHelp, kRequired };

// A column that awaits its upgrade (catalog/postponed.h), and that a statement would read.
struct WaitingColumn {
  const catalog::Table* table;
  catalog::ColumnPosition column;
  bool only_for_policy = false;  // So a superuser does not read it.
};

struct Plan {
  catalog::CatalogPtr catalog;
  bound::Statement statement;  // Its command, output columns and parameter types.

  // The tables whose rows it may change or lock, through foreign keys too, for
  // catalog::Session::lock_for_write.
  std::vector<catalog::Oid> written_tables;
  std::vector<catalog::Oid> target_tables;  // Those of them that it names.
  catalog::StatementWrites writes;
  std::vector<WaitingColumn> waiting_columns;
  // What its row count tells the client.
  txn::Reveals reveals = txn::Reveals::kContents;

  NodePtr root;
  absl::flat_hash_map<const bound::Rel*, SubqueryPlan> subqueries;  // By Subquery::query.
  std::vector<bound::RelPtr> rewritten;  // Operators that nodes point into, like the statement's.
  std::vector<Arena> constants;          // Of stored expressions that nodes use.
  std::vector<TableSize> assumed_sizes;
  bool has_calls_in_order = false;  // So even a stable call may change from row to row.
  bool is_volatile = false;         // It matters when, and how far, it runs.
  bool consumes_changes = false;    // Of a slot, which loses those that a run has asked for.
  bool is_blind = false;            // Its estimates owe nothing to the values in its tables.
  bool is_large = false;            // It may be worth running in parallel.

  UseOfValues use_of_values = UseOfValues::kNone;
  Statistics* statistics = nullptr;     // What it was made with.
  std::shared_ptr<const Plan> generic;  // What it was made from, if it is for one run's values.
};

using PlanPtr = std::shared_ptr<const Plan>;

// Any view that sees the catalog's trees will do. It only supplies estimates, which without the
// node's statistics come from the sizes of key ranges alone.
PlanPtr make_plan(bound::Statement statement, catalog::CatalogPtr catalog, const txn::View& view,
                  Statistics* statistics = nullptr);

// One that may be shown to a role which cannot read all that it does.
PlanPtr plan_blindly(const PlanPtr& generic, const txn::View& view);

// A plan for one run, which the values must outlive.
PlanPtr plan_for_values(const PlanPtr& generic, std::span<const types::Value> parameters,
                        const txn::View& view);
// Whether it has the same steps and key ranges as the plan that it was made from.
bool is_like_generic(const Plan& plan);

// Whether a table has grown or shrunk so much that the statement is worth planning again. It costs
// a few page reads, or nothing for a plan that depends on no size, so ask about once a second.
bool is_outgrown(const Plan& plan, const txn::View& view);

}  // namespace baton::sql::plan
