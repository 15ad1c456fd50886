// Runs a plan, any number of times, one run after another. Not thread-safe.
//
//   execution.start(context);
//   while (Batch batch = execution.next(limit)) { ...send it... }
//   execution.finish();
//
// Keep one for each prepared statement. Between runs it holds only a few small buffers, which let
// a statement on a few rows run without allocating.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "catalog/session.h"
#include "catalog/virtual_table.h"
#include "sql/exec/batch.h"
#include "sql/exec/usage.h"
#include "sql/exec/workspace.h"
#include "sql/plan/parallelism.h"
#include "sql/plan/plan.h"
#include "txn/view.h"
#include "types/context.h"

namespace baton::sql::exec {

struct OtherReplicas;
struct Share;

// What this refers to must last until finish(). The workspace must outlive the Execution.
struct Context {
  // Each helper holds some megabytes of buffers that no Reservation counts, so a node with little
  // memory has none.
  unsigned most_helpers() const {
    constexpr std::size_t kWorkspaceForEach = 16 << 20;
    return parallelism.forced ? parallelism.helpers
                              : std::min<std::size_t>(parallelism.helpers,
                                                      workspace.memory_bytes() / kWorkspaceForEach);
  }

  catalog::Session& session;  // Holds lock_for_write on the plan's written_tables.
  const txn::View& view;
  const catalog::SessionFacts& facts;
  const types::Context& functions;  // Its arena is not used.
  Workspace& workspace;
  std::span<const types::Value> parameters;  // Of the statement's parameter types.
  plan::Parallelism parallelism;
  // Feeds bound::ExternalRows. An insert writes each batch in order before it asks for the next,
  // so after an error, rows_changed() is the number of the failed row, from zero.
  RowSource* external_rows = nullptr;
  Usage* usage = nullptr;
  bool keeps_generated = false;  // These two are as in catalog::WriteContext.
  bool as_stored = false;
  const OtherReplicas* replicas = nullptr;
  // If not, the reply will wait for the transaction's own commit, so it need not be hastened.
  bool may_reply_before_commit = true;
  const Share* share = nullptr;  // What the scans with a spread_number read. Null for all.
};

class Run;

class Execution {
 public:
  explicit Execution(plan::PlanPtr plan);
  ~Execution();

  const plan::Plan& plan() const { return *plan_; }

  void start(const Context& context);

  // Up to `limit` rows of the statement's output columns. Call it until it gives none, also for a
  // statement that returns no rows: only then have its changes been made and checked.
  Batch next(std::size_t limit = kBatchRows);

  // For settings that have changed between two calls of next(). Returns where to put them.
  types::Context& change_settings();

  // The count for the tag of an INSERT, UPDATE or DELETE. It lasts until the next start().
  std::uint64_t rows_changed() const;

  // Ends a run at any point, after an error too. Call it before destroying the view.
  void finish() noexcept;

 private:
  bool should_plan_for_values() const;

  plan::PlanPtr plan_;
  plan::PlanPtr special_;  // For this run's values.
  std::unique_ptr<Run> run_;
  int needless_plans_ = 0;  // How many special plans in a row were like the generic one.
  Duration planning_time_{};
  Duration running_time_{};  // With the generic plan, since the last special one.
  Deadline began_;
  bool is_running_ = false;
  std::uint64_t rows_changed_ = 0;
};

struct ExplainOptions {
  bool analyze = false;  // Runs the plan, with its changes.
  bool costs = true;
  bool timing = true;
  bool json = false;
  // The reader may not see all that the plan reads, so no count may depend on those values.
  bool is_blind = false;
};

// The lines of EXPLAIN's text format, or one value in JSON.
std::vector<std::string> explain(const plan::PlanPtr& plan, const Context& context,
                                 const ExplainOptions& options);

}  // namespace baton::sql::exec
