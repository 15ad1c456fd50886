#include "sql/session/queries/query_run.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>

#include "runtime/heap_growth.h"
#include "sql/exec/readable.h"
#include "sql/session/environment.h"
#include "txn/private_trees.h"

namespace baton::sql {
namespace {

// The change has read its rows already, or would miss these.
void refuse_tables_being_altered(Environment& env, const plan::Plan& plan) {
  for (const catalog::Oid table : plan.written_tables) {
    if (std::ranges::count(*env.frame().altered_tables, table) != 0) {
      throw SqlError(sqlstate::kObjectInUse,
                     "cannot change \"{}\" from a function that a schema change calls",
                     plan.catalog->table(table).name);
    }
  }
}

// An insert of values, with no expression, constraint or trigger that could read a table.
bool only_adds_rows(const plan::Plan& plan) {
  if (plan.statement.command != bound::Command::kInsert ||
      plan.reveals != txn::Reveals::kExistence || plan.statement.calls_stable_routine) {
    return false;
  }
  const catalog::Table& table = plan.catalog->table(plan.target_tables.front());
  return table.triggers.empty() && !table.partitioning && table.checks.empty() &&
         table.foreign_keys.empty() && table.referenced_by.empty();
}

}  // namespace

bool changes_rows(const ast::Query& query) {
  return query.is_write() || std::ranges::any_of(query.with, [](const ast::CommonTable& table) {
           return changes_rows(*table.query);
         });
}

std::string_view command_name(bound::Command command) {
  constexpr std::array<std::string_view, 5> kNames{"SELECT", "INSERT", "UPDATE", "DELETE", "MERGE"};
  return kNames[raw(command)];
}

// A writer locks before it takes its view, so that it sees the work of anyone that it waited for.
// Only a plan says what to lock, so a statement that has none yet goes round twice.
txn::View open_statement(Environment& env, const plan::Plan* last_plan,
                         absl::FunctionRef<const plan::Plan&(const txn::View&)> plan_for) {
  using Intent = txn::Transaction::Intent;
  std::vector<catalog::Oid> awaited;
  for (const plan::Plan* plan = last_plan;;) {
    const bool writes = plan != nullptr && !plan->written_tables.empty();
    if (writes) {
      const bound::Command command = plan->statement.command;
      if (!std::ranges::all_of(plan->written_tables, catalog::is_temporary)) {
        env.block.require_writable(command == bound::Command::kSelect ? "SELECT FOR UPDATE"
                                                                      : command_name(command));
      }
      if (env.frame().outer_change() == StatementFrame::SchemaChange::kOverRows) [[unlikely]] {
        refuse_tables_being_altered(env, *plan);
      }
      for (const catalog::Oid table : plan->written_tables) {
        env.transaction.lock_table(table, txn::TableLock::kWrite);
      }
    }
    const Intent intent = writes ? Intent::kWrite : Intent::kRead;
    env.transaction.catch_up(intent);
    txn::View view = env.open_view(intent);
    plan = &plan_for(view);
    env.authorize(*plan);
    if (!exec::await_readable(env.transaction, *plan, awaited) &&
        (plan->written_tables.empty() ||
         (writes &&
          env.catalogs.lock_for_write(*plan->catalog, plan->written_tables, env.search_path())))) {
      if (!plan->written_tables.empty() && catalog::is_temporary(plan->written_tables.front()) &&
          only_adds_rows(*plan)) [[unlikely]] {
        txn::PrivateTrees::let_go(view);
      }
      return view;
    }
    runtime::yield_point();
  }
}

txn::View open_statement(Environment& env, Prepared& query) {
  return open_statement(env, query.planned() ? query.planned()->plan.get() : nullptr,
                        [&](const txn::View& view) -> auto& { return query.plan_for(env, view); });
}

QueryRun::QueryRun(Environment& env, Prepared& query, std::span<const types::Value> parameters)
    : env_(env),
      own_view_(open_statement(env, query)),
      view_(*own_view_),
      planned_(query.planned()) {
  start(parameters);
}

QueryRun::QueryRun(Environment& env, txn::View&& view, PlannedQueryPtr planned,
                   std::span<const types::Value> parameters)
    : env_(env), own_view_(std::move(view)), view_(*own_view_), planned_(std::move(planned)) {
  start(parameters);
}

QueryRun::QueryRun(Environment& env, const txn::View& view, PlannedQueryPtr planned,
                   std::span<const types::Value> parameters)
    : env_(env), view_(view), planned_(std::move(planned)) {
  start(parameters);
}

void QueryRun::start(std::span<const types::Value> parameters) {
  if (env_.running_body != nullptr && env_.settings.values().reads_fresh &&
      !planned_->plan->statement.needs.empty()) [[unlikely]] {
    env_.require_fresh(view_);
  }
  reader_ = env_.frame().reader;
  settings_version_ = env_.settings.version();
  if (planned_->spare_executions.empty()) {
    runtime::heap::before_building(std::max(planned_->execution_bytes, planned_->plan_bytes));
    growth_.emplace();
  }
  const runtime::heap::Watched watched;
  execution_ = planned_->borrow_execution();
  env_.query_runs.push_back(*this);
  absl::Cleanup finish = [&] { execution_->finish(); };
  const StatementFrame::Running running(env_.frame(), plan().catalog, view_,
                                        &plan().written_tables);
  execution_->start(env_.execution_context(view_, parameters));
  std::move(finish).Cancel();
}

QueryRun::~QueryRun() {
  execution_->finish();
  planned_->give_back(std::move(execution_));
  if (growth_) {
    // A cursor's run spans requests, and then only its plan tells how large it is.
    planned_->execution_bytes = std::max(growth_->bytes(), planned_->plan_bytes);
    env_.plans.trim();
  }
}

txn::View QueryRun::take_view() {
  execution_->finish();
  return own_view_ ? *std::move(own_view_) : env_.transaction.copy_view(view_);
}

exec::Batch QueryRun::next(std::size_t limit) {
  env_.frame().reader = reader_;
  const StatementFrame::Running running(env_.frame(), plan().catalog, view_,
                                        &plan().written_tables);
  if (settings_version_ != env_.settings.version()) [[unlikely]] {
    env_.put_settings_in(execution_->change_settings());
  }
  try {
    const runtime::heap::Watched watched;
    const exec::Batch batch = execution_->next(limit);
    settings_version_ = env_.settings.version();
    return batch;
  } catch (SqlError& error) {
    env_.hide_unreadable(error, plan());
    throw;
  }
}

}  // namespace baton::sql
