// What each session is doing, for others to see, and the way for them to interrupt it.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/spin_lock.h"
#include "runtime/progress.h"
#include "runtime/socket.h"
#include "runtime/sync.h"
#include "runtime/wait_event.h"
#include "sql/session/settings/settings.h"
#include "txn/transaction.h"

namespace baton::sql {

using SqlText = std::shared_ptr<const std::string>;

// Times are timestamptz values, and zero for none.
struct ActivityReport {
  bool is_active() const { return state == "active"; }

  std::int32_t pid = 0;
  types::Oid role = 0;  // The one that logged in.
  runtime::Address client;
  runtime::Address server;
  std::int64_t session_start = 0;
  std::int64_t transaction_start = 0;
  std::int64_t query_start = 0;
  std::int64_t state_change = 0;
  std::string_view state = "idle";
  bool waits_for_lock = false;
  const runtime::WaitEvent* waits_for = nullptr;
  SqlText query;
  SettingsPtr settings;
};

// A lock on a table or a name, an advisory lock, or one on a row that somebody waits for.
struct LockRow {
  std::int32_t pid = 0;
  TreeId tree{};  // Zero unless it is on a row.
  std::uint64_t object =
      0;  // What Transaction::lock_table was given, or the row's number in the list.
  txn::LockMode mode{};
  bool granted = true;
  std::optional<txn::AdvisoryLock> advisory;
};

struct ProgressRow {
  std::int32_t pid = 0;
  types::Oid role = 0;
  runtime::Progress::Report progress;
};

class Activity;

// Thread-safe.
class Activities {
 public:
  std::vector<ActivityReport> list();
  std::vector<ProgressRow> list_progress();
  std::vector<LockRow> list_locks(const txn::Transaction& asker);
  // Those that a session waits for. Zero stands for work of the node's own.
  std::vector<std::int32_t> list_blockers(std::int32_t pid);
  std::optional<types::Oid> role_of(std::int32_t pid);
  std::size_t count_sessions_of(types::Oid role);
  // Returns whether there is such a session.
  bool interrupt(std::int32_t pid, SqlError error);

 private:
  friend class Activity;

  runtime::Mutex mutex_;
  std::map<std::int32_t, Activity*> by_pid_;
};

// Lists the calling task's session for as long as it lives.
class Activity {
 public:
  Activity(Activities& all, txn::Transaction& transaction, ActivityReport first);
  Activity(const Activity&) = delete;
  Activity& operator=(const Activity&) = delete;
  ~Activity();

  // For the session itself, which is the only writer.
  const ActivityReport& report() const { return report_; }

  template <typename Change>
  void update(Change change) {
    const std::scoped_lock lock(lock_);
    change(report_);
  }

 private:
  friend class Activities;

  Activities& all_;
  txn::Transaction& transaction_;
  runtime::Task& task_ = runtime::Task::current();
  runtime::WaitSlot& wait_slot_ = runtime::own_wait_slot();
  SpinLock lock_;
  ActivityReport report_;
};

// What a session is called among those who hold the horizon.
std::string holder_name(std::int32_t pid);

SqlError cancelled_by_user();
SqlError terminated_by_administrator();

}  // namespace baton::sql
