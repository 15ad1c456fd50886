#include "sql/session/subscriptions/snapshot_readers.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/heap.h"
#include "runtime/idle_workers.h"
#include "sql/session/subscriptions/target_table.h"
#include "stream/lookout.h"

namespace baton::sql::subscriptions {
namespace {

std::size_t most_readers(const Engine& engine) {
  constexpr std::size_t kWorkspaceForEach = 16 << 20;
  return std::clamp<std::size_t>(
      std::min<std::size_t>(runtime::worker_count(),
                            engine.workspace.memory_bytes() / kWorkspaceForEach),
      2, 16);
}

}  // namespace

std::map<Oid, stream::RemoteTable> match_tables(stream::Publisher& publisher,
                                                const catalog::Subscription& subscription,
                                                const catalog::Catalog& catalog,
                                                absl::FunctionRef<bool(Oid)> wanted) {
  std::map<Oid, stream::RemoteTable> matched;
  for (stream::RemoteTable& remote :
       stream::list_remote_tables(publisher, subscription.publications)) {
    const catalog::Table* table = catalog.find_relation(remote.schema, remote.name, {}).table;
    if (table != nullptr && wanted(table->oid)) {
      matched.emplace(table->oid, std::move(remote));
    }
  }
  return matched;
}

stream::SourceLook look_at_matched(stream::Publisher& publisher,
                                   const catalog::Subscription& subscription,
                                   const std::map<Oid, stream::RemoteTable>& matched,
                                   const stream::SnapshotSlot& slot) {
  std::set<Oid> tables;
  for (const auto& [own, remote] : matched) {
    tables.insert(static_cast<Oid>(remote.oid));
  }
  return stream::look_in_snapshot(publisher, subscription.publications, tables, slot.snapshot,
                                  slot.position);
}

std::vector<catalog::ColumnPosition> positions_of(const catalog::Catalog& catalog,
                                                  const catalog::Table& table,
                                                  const stream::RemoteTable& remote) {
  std::vector<catalog::ColumnPosition> positions(remote.columns.size());
  std::ranges::transform(remote.columns, positions.begin(), [&](const std::string& name) {
    return find_replicated_column(catalog, table, name);
  });
  return positions;
}

// The loader drops a byte order mark at the start, where a value may have one. So it is given one.
std::unique_ptr<copy::Loader> remote_rows(stream::Publisher& publisher, const std::string& table,
                                          std::vector<copy::Column> columns,
                                          const SubscriberSession& session) {
  return std::make_unique<copy::Loader>(
      table, std::move(columns), copy::Options(), session.parsing(),
      [&publisher, is_first = true]() mutable {
        return std::exchange(is_first, false) ? copy::kByteOrderMark : *publisher.receive(kNever);
      });
}

void run_readers(Engine& engine, const catalog::Subscription& subscription,
                 const stream::Publisher::Route& route, std::span<const ReadingJob> jobs,
                 std::size_t most) {
  std::atomic<std::size_t> taken = 0;
  const auto read = [&]() -> std::optional<SqlError> {
    try {
      SubscriberSession session(engine, subscription);
      stream::Publisher publisher(route);
      for (std::size_t job = taken++; job < jobs.size(); job = taken++) {
        jobs[job](session, publisher);
        runtime::heap::settle(runtime::heap::Keeps::kNothing);
      }
      return std::nullopt;
    } catch (const SqlError& error) {
      return error;
    } catch (const std::exception& error) {
      return SqlError(sqlstate::kInternalError, "{}", error.what());
    }
  };

  runtime::Mutex mutex;  // Guards the rest.
  runtime::ConditionVariable changed;
  std::vector<std::shared_ptr<runtime::Task>> readers;
  std::size_t ended = 0;
  std::optional<SqlError> failure;
  std::unique_lock lock(mutex);
  const absl::Cleanup join = [&] {
    for (const std::shared_ptr<runtime::Task>& reader : readers) {
      reader->interrupt(terminated_by_administrator());
    }
    while (ended != readers.size()) {
      changed.wait_until(lock, kNever);
    }
  };
  while (readers.size() < std::min({most, most_readers(engine), jobs.size()})) {
    readers.push_back(runtime::spawn_on(readers.size() % runtime::worker_count(), [&] {
      const std::optional<SqlError> own = read();
      const std::scoped_lock ending(mutex);
      failure = failure ? failure : own;
      ++ended;
      changed.notify_all();
    }));
  }
  while (!failure && ended != readers.size()) {
    changed.wait_until(lock, kNever, runtime::Interruptible::kYes);
  }
  if (failure) {
    failure->ends_session = false;  // Only the reader's.
    throw SqlError(*failure);
  }
}

}  // namespace baton::sql::subscriptions
