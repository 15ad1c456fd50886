// What the operators and expressions of one Execution share.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <limits>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "catalog/table_writer.h"
#include "runtime/pace.h"
#include "sql/exec/columns.h"
#include "sql/exec/execution.h"
#include "sql/exec/lane.h"
#include "sql/exec/past_scan.h"
#include "sql/plan/parallel.h"
#include "sql/plan/stack_limit.h"

namespace baton::sql::exec {

class GroupedAnswers;
class StoredRows;
class SubqueryRun;

// For EXPLAIN ANALYZE.
struct NodeActivity {
  void add(const NodeActivity& other) {
    starts += other.starts;
    rows += other.rows;
    to_first_row += other.to_first_row;
    in_all += other.in_all;
  }

  std::uint64_t starts = 0;
  std::uint64_t rows = 0;
  Duration to_first_row{};
  Duration in_all{};
};
using Activity = absl::node_hash_map<const plan::Node*, NodeActivity>;

// Ends the first input of an Attempt.
struct OutOfWork : std::exception {};

struct State {
  static constexpr double kEndlessWork = std::numeric_limits<double>::infinity();

  // In the planner's costs.
  void spend(double work) {
    work_left -= work;
    if (work_left < 0) [[unlikely]] {
      throw OutOfWork();
    }
  }

  const txn::View& view() const { return context->view; }
  txn::Transaction& transaction() const { return context->session.transaction(); }
  Workspace& workspace() const { return context->workspace; }
  types::Type type_of(ColumnId id) const { return plan->statement.type_of(id); }
  std::vector<types::Type> types_of(std::span<const ColumnId> columns) const {
    std::vector<types::Type> types(columns.size());
    std::ranges::transform(columns, types.begin(), [&](ColumnId id) { return type_of(id); });
    return types;
  }

  // The context for functions, with their results going to `arena`.
  types::Context& functions_in(Arena& arena) {
    functions.arena = &arena;
    return functions;
  }

  // Neither is set for an expression outside a query.
  const plan::Plan* plan = nullptr;
  std::optional<Context> context;

  types::Context functions;
  std::uint64_t run_number = 1;   // Tells whether a cached result is from an earlier run.
  bool has_new_settings = false;  // They have changed between two of this run's rows.
  std::uint64_t rows_changed = 0;
  double work_left = kEndlessWork;
  Activity* activity = nullptr;
  PastSnapshots* past_snapshots = nullptr;  // The run's. No lane reads the past.
  plan::StackLimit stack;
  runtime::Pace pace;  // Of function calls.

  // The current value of each outer reference. Readers keep pointers to these.
  absl::node_hash_map<ColumnId, Value> outer;
  absl::flat_hash_map<bound::CteId, StoredRows*> ctes;
  absl::flat_hash_map<const bound::Rel*, std::shared_ptr<SubqueryRun>> subqueries;
  absl::flat_hash_map<const bound::Rel*, std::shared_ptr<GroupedAnswers>> grouped_answers;
  std::vector<catalog::TableWriter*> writers;
  std::vector<ColumnId> skipping_rows;  // The row columns of the tables that SKIP LOCKED is for.
  std::vector<ColumnId>
      rows_in_turn;  // Of those, the ones whose rows it is offered in their order.

  // For reads of the table that has this row column.
  txn::ReadUse use_of(ColumnId row) const {
    return row != ColumnId{} && std::ranges::count(skipping_rows, row) != 0
               ? txn::ReadUse::kSkipping
               : txn::ReadUse::kResult;
  }

  plan::ParallelPlan parallel;  // Empty in a lane, and for a run on one core.
  // Set only in a lane.
  Team* team = nullptr;
  const Piece* piece = nullptr;
};

// Lets a lane use the State of its team's owner, from whichever fiber it is on.
class [[nodiscard]] OwnerAccess {
 public:
  OwnerAccess(Team& team, plan::StackLimit stack)
      : lock_(team.mutex), owner_(team.owner), owners_stack_(std::exchange(owner_.stack, stack)) {}
  OwnerAccess(const OwnerAccess&) = delete;
  OwnerAccess& operator=(const OwnerAccess&) = delete;
  ~OwnerAccess() { owner_.stack = owners_stack_; }

 private:
  std::scoped_lock<runtime::Mutex> lock_;
  State& owner_;
  plan::StackLimit owners_stack_;
};

// Passes one row's columns down as outer references.
class OuterRow {
 public:
  // Only those of `references` that the layout has. The others come from further out.
  OuterRow(State& state, Layout layout, std::span<const ColumnId> references) {
    for (const ColumnId id : references) {
      if (std::ranges::count(layout, id) != 0) {
        links_.push_back({position_of(layout, id), &state.outer[id]});
      }
    }
  }

  bool empty() const { return links_.empty(); }
  void set(const Value* const* columns, std::size_t row) const {
    for (const Link& link : links_) {
      *link.reference = columns[link.position][row];
    }
  }

 private:
  struct Link {
    std::size_t position;
    Value* reference;
  };
  std::vector<Link> links_;
};

}  // namespace baton::sql::exec
