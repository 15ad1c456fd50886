#include "sql/exec/run.h"

#include <utility>

#include "runtime/heap.h"
#include "runtime/idle_workers.h"
#include "sql/exec/key_ranges.h"
#include "sql/exec/partition_scan.h"
#include "sql/plan/range_sizes.h"
#include "sql/plan/spreading.h"

namespace baton::sql::exec {
namespace {

bool may_use_cores(const plan::Plan& plan, const Context& context) {
  return context.parallelism.forced || (plan.is_large && context.most_helpers() != 0 &&
                                        runtime::worker_count() > 1 && !runtime::heap::is_tight());
}

bool may_use_replicas(const plan::Plan& plan, const Context& context) {
  return (context.parallelism.forced ||
          (plan.is_large && plan.root->estimate.total >= plan::kLeastSpreadWork)) &&
         context.replicas != nullptr && context.parallelism.replicas != 0 &&
         context.session.transaction().id() == TxnId{};
}

}  // namespace

Run::Run(const plan::Plan& plan, const Context& context, Activity* activity) {
  constexpr double kCostOfShortStatement = 200'000;
  if (plan.root->estimate.total > kCostOfShortStatement) {
    runtime::heap::begin_costly_work();
  }
  state_.plan = &plan;
  state_.activity = activity;
  state_.past_snapshots = &past_snapshots_;
  set_context(context);
  if (may_split(plan, context)) {
    split();
  }
  root_ = make_operator(state_.parallel.root ? *state_.parallel.root : *plan.root, state_);
  std::vector<ColumnId> columns(plan.statement.output.size());
  std::ranges::transform(plan.statement.output, columns.begin(), &bound::OutputColumn::id);
  output_.emplace(root_->layout(), columns);
}

bool Run::may_split(const plan::Plan& plan, const Context& context) {
  return may_use_cores(plan, context) || may_use_replicas(plan, context);
}

void Run::split() {
  constexpr std::string_view kDataExceptions = "22";
  plan::RangeSizes sizes;
  const auto count_entries = [&](const plan::TableScan& scan) {
    try {
      KeyRanges ranges(scan, state_);
      ranges.start();
      return ranges.advance() ? sizes.of(scan.tree(), ranges.range(), state_.view()) : 0;
    } catch (const SqlError& error) {
      if (!error.state.code.starts_with(kDataExceptions)) {
        throw;
      }
      return 0.0;  // The scan will meet the error itself, if it runs.
    }
  };
  const auto select_inputs = [&](const plan::Pruning& pruning) {
    try {
      return PartitionSelector(pruning, state_).select();
    } catch (const SqlError& error) {
      if (!error.state.code.starts_with(kDataExceptions)) {
        throw;
      }
      return std::vector<std::size_t>();
    }
  };
  const plan::Plan& plan = *state_.plan;
  const Context& context = *state_.context;
  const plan::SplitOptions options{std::min(runtime::worker_count(), 1 + context.most_helpers()),
                                   context.parallelism.forced, count_entries, select_inputs};
  const plan::NodePtr root =
      may_use_replicas(plan, context) ? spread_plan(plan, options) : plan.root;
  state_.parallel =
      may_use_cores(plan, context) ? split_plan(plan, root, options) : plan::ParallelPlan{root};
}

void Run::set_context(const Context& context) {
  state_.context.emplace(context);
  state_.functions = context.functions;
}

void Run::restart(const Context& context) {
  set_context(context);
  ++state_.run_number;
  state_.rows_changed = 0;
  state_.has_new_settings = is_open_ = false;
}

types::Context& Run::change_settings() {
  state_.has_new_settings = true;
  return state_.functions;
}

Batch Run::next(std::size_t limit) {
  failed_ = true;
  state_.stack = {};
  const bool is_first = !std::exchange(is_open_, true);
  if (is_first) {
    root_->open();
  }
  const Batch batch = root_->next(std::clamp<std::size_t>(limit, 1, kBatchRows));
  // A plan makes all its changes before it gives a row.
  if (is_first) {
    finish_writes();
  }
  failed_ = false;
  return output_->all(batch);
}

void Run::finish_writes() {
  Arena scratch;
  if (!state_.writers.empty()) {
    catalog::TableWriter::finish(
        state_.writers, {state_.context->session, state_.view(), scratch, state_.functions});
  }
}

bool Run::rest() {
  if (!past_snapshots_.empty()) [[unlikely]] {
    past_snapshots_.clear();
  }
  return !failed_ && !state_.parallel.root && root_->rest() && rest_subqueries(state_);
}

}  // namespace baton::sql::exec
