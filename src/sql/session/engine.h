// What the sessions on one store share. Thread-safe. It must outlive them.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "catalog/manager.h"
#include "sql/exec/usage.h"
#include "sql/exec/workspace.h"
#include "sql/plan/statistics.h"
#include "sql/session/monitoring/activity.h"
#include "sql/session/monitoring/log_clock.h"
#include "sql/session/monitoring/node_row.h"
#include "sql/session/monitoring/statement_log.h"
#include "sql/session/queries/plan_cache.h"
#include "sql/session/queries/query_memory.h"
#include "sql/session/queries/text_memory.h"
#include "sql/session/transactions/telling_readers.h"
#include "stream/notification_hub.h"
#include "txn/store.h"

namespace baton::sql {

namespace routines {
class CompiledCache;
}

namespace subscriptions {
class Subscribers;
}

struct EngineOptions {
  std::string user = "baton";
  std::string database = "baton";
  exec::WorkspaceOptions workspace;
  // Called from any session.
  std::function<std::vector<NodeRow>()> list_nodes = [] { return std::vector<NodeRow>(); };
  std::function<std::vector<ReplicaRow>()> list_replicas = [] { return std::vector<ReplicaRow>(); };
  // What sessions start with, unless their role or client says otherwise.
  SettingsPtr settings = Settings::defaults();
  std::function<Upstream()> find_upstream = [] { return Upstream(); };
  std::size_t max_connections = 0;  // Only shown.
  std::function<ArchiverRow()> describe_archiver = [] { return ArchiverRow(); };
};

class Engine {
 public:
  Engine(txn::Store& attached, EngineOptions chosen);

  // The calling thread's.
  PlanCache& plan_cache();
  routines::CompiledCache& compiled_routines();

  // The verifier of a role made with SQL. Nothing if there is no such role, or it has no password
  // that is valid now. The bootstrap superuser's is in the configuration. Call it from a task.
  std::optional<std::string> find_verifier(std::string_view user);
  // The configured one, unless a stored role has that. Call it from a task.
  std::string bootstrap_superusers_name();

  // The store's and the workspace's, which only rise.
  using Counts = std::map<std::string_view, std::uint64_t>;
  Counts node_counts();
  // For pg_stat_reset(). The time is a timestamptz.
  void reset_usage();
  Counts counts_at_reset();
  std::int64_t reset_time() const { return reset_time_; }

  txn::Store& store;
  const EngineOptions options;
  const std::int64_t started;  // A timestamptz.
  catalog::Manager catalogs;
  std::atomic<bool> has_upgraded_tables =
      false;  // As the primary. Only for old_releases/upgrade.h.
  std::atomic<std::uint64_t> rows_moved_apart = 0;  // By catalog/side_mover.h.
  exec::Workspace workspace;
  TextMemory texts{workspace};
  plan::Statistics statistics;
  Activities activities;
  exec::Usage usage;
  StatementLog statement_log;
  TellingReaders telling_readers;
  LogClock log_clock{store};
  stream::NotificationHub notifications{store};
  const std::shared_ptr<subscriptions::Subscribers> subscribers;

 private:
  runtime::Mutex mutex_;
  std::map<std::thread::id, PlanCache> plan_caches_;
  std::map<std::thread::id, std::shared_ptr<routines::CompiledCache>> routine_caches_;
  Counts counts_at_reset_;
  std::atomic<std::int64_t> reset_time_ = started;
};

}  // namespace baton::sql
