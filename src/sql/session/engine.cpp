#include "sql/session/engine.h"

#include "sql/session/status_tables.h"
#include "sql/system/system_tables.h"
#include "types/context.h"

namespace baton::sql {
namespace {

std::vector<catalog::Table> all_system_tables() {
  std::vector<catalog::Table> tables = system::system_tables();
  add_status_tables(tables);
  return tables;
}

}  // namespace

Engine::Engine(txn::Store& attached, EngineOptions chosen)
    : store(attached),
      options(std::move(chosen)),
      started(types::current_timestamp()),
      catalogs(all_system_tables()),
      workspace(options.workspace) {}

std::optional<std::string> Engine::find_verifier(std::string_view /*user*/) { return std::nullopt; }

PlanCache& Engine::plan_cache() {
  const std::scoped_lock lock(mutex_);
  return plan_caches_[std::this_thread::get_id()];
}

}  // namespace baton::sql
