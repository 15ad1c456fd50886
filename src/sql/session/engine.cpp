#include "sql/session/engine.h"

#include "sql/session/functions/all_functions.h"
#include "sql/session/routines/compiled.h"
#include "sql/session/subscriptions/subscribers.h"
#include "sql/session/subscriptions/views.h"
#include "sql/session/views/activity_tables.h"
#include "sql/session/views/settings_table.h"
#include "sql/session/views/status_tables.h"
#include "sql/session/views/usage_tables.h"
#include "sql/system/system_tables.h"
#include "types/context.h"

namespace baton::sql {
namespace {

std::vector<catalog::Table> all_system_tables() {
  std::vector<catalog::Table> tables = system::system_tables();
  add_status_tables(tables);
  add_activity_tables(tables);
  add_usage_tables(tables);
  subscriptions::add_subscription_tables(tables);
  tables.push_back(settings_table());
  return tables;
}

}  // namespace

Engine::Engine(txn::Store& attached, EngineOptions chosen)
    : store(attached),
      options(std::move(chosen)),
      started(types::current_timestamp()),
      catalogs(all_system_tables(), options.user, &all_functions()),
      workspace(options.workspace),
      subscribers(std::make_shared<subscriptions::Subscribers>(*this)) {}

std::optional<std::string> Engine::find_verifier(std::string_view user) {
  txn::Transaction transaction(store);
  const catalog::CatalogPtr newest = catalogs.committed(transaction.newest_view());
  const catalog::Authority* found = newest->rights().find(user);
  if (found == nullptr || found->role().verifier.empty()) {
    return std::nullopt;
  }
  const std::optional<std::int64_t> expiry = found->role().valid_until;
  const bool has_expired = expiry && *expiry < types::current_timestamp();
  return has_expired ? std::nullopt : std::optional(found->role().verifier);
}

std::string Engine::bootstrap_superusers_name() {
  txn::Transaction transaction(store);
  return catalogs.committed(transaction.newest_view())->rights().name_of(catalog::kBootstrapRole);
}

Engine::Counts Engine::node_counts() {
  Counts counts = store.counters();
  counts["checkpoints"] = store.checkpoints_begun();
  counts["temp_files"] = workspace.files_made();
  counts["temp_bytes"] = workspace.file_bytes_written();
  return counts;
}

void Engine::reset_usage() {
  const std::scoped_lock lock(mutex_);
  usage.reset();
  counts_at_reset_ = node_counts();
  reset_time_ = types::current_timestamp();
}

Engine::Counts Engine::counts_at_reset() {
  const std::scoped_lock lock(mutex_);
  return counts_at_reset_;
}

routines::CompiledCache& Engine::compiled_routines() {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<routines::CompiledCache>& cache = routine_caches_[std::this_thread::get_id()];
  if (!cache) {
    cache = std::make_shared<routines::CompiledCache>();
  }
  return *cache;
}

PlanCache& Engine::plan_cache() {
  const std::scoped_lock lock(mutex_);
  return plan_caches_[std::this_thread::get_id()];
}

}  // namespace baton::sql
