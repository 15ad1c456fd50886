// One run of a query, from choosing its snapshot and plan to its last row.
#pragma once

#include <absl/functional/function_ref.h>

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "runtime/heap_sizes.h"
#include "sql/exec/execution.h"
#include "sql/exec/past_scan.h"
#include "sql/session/queries/prepared.h"
#include "txn/view.h"

namespace baton::sql {

// Opens the view that a statement runs in, holding the locks on the tables that it writes.
// `plan_for` gives the plan for a view's catalog, and `last_plan`, if any, is the likely one.
txn::View open_statement(Environment& env, const plan::Plan* last_plan,
                         absl::FunctionRef<const plan::Plan&(const txn::View&)> plan_for);
txn::View open_statement(Environment& env, Prepared& query);

class QueryRun final : public exec::RowSource,
                       public boost::intrusive::list_base_hook<
                           boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // The parameters must outlive it.
  QueryRun(Environment& env, Prepared& query, std::span<const types::Value> parameters);
  // For a plan that has been chosen and authorized in a view: its own, or its caller's.
  QueryRun(Environment& env, txn::View&& view, PlannedQueryPtr planned,
           std::span<const types::Value> parameters);
  QueryRun(Environment& env, const txn::View& view, PlannedQueryPtr planned,
           std::span<const types::Value> parameters);
  ~QueryRun() override;

  const plan::Plan& plan() const { return execution_->plan(); }
  exec::Batch next(std::size_t limit) override;
  std::uint64_t rows_changed() const { return execution_->rows_changed(); }

  const txn::View& view() const { return view_; }
  // For baton_rows_at(), here and in the functions that run in this view.
  exec::PastSnapshots& past_snapshots() { return past_snapshots_; }

  // Ends the run, and gives its view away, or a copy if that is its caller's.
  txn::View take_view();

 private:
  void start(std::span<const types::Value> parameters);

  Environment& env_;
  std::optional<txn::View> own_view_;
  const txn::View& view_;
  PlannedQueryPtr planned_;
  catalog::Oid reader_ = catalog::kNoOid;
  std::uint64_t settings_version_ = 0;           // When it last ran.
  std::optional<runtime::heap::Growth> growth_;  // If the execution is a new one.
  exec::PastSnapshots past_snapshots_;
  std::unique_ptr<exec::Execution> execution_;
};

using QueryRuns = boost::intrusive::list<QueryRun, boost::intrusive::constant_time_size<false>>;

// Whether it inserts, updates or deletes, itself or in WITH.
bool changes_rows(const ast::Query& query);

// "SELECT", "INSERT", "UPDATE" or "DELETE".
std::string_view command_name(bound::Command command);

}  // namespace baton::sql
