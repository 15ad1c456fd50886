#include "sql/session/monitoring/activity.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/check.h"
#include "runtime/heap.h"

namespace baton::sql {

std::vector<ActivityReport> Activities::list() {
  std::vector<ActivityReport> reports;
  const std::scoped_lock lock(mutex_);
  reports.reserve(by_pid_.size());
  for (const auto& [pid, activity] : by_pid_) {
    const std::scoped_lock report_lock(activity->lock_);
    ActivityReport& report = reports.emplace_back(activity->report_);
    report.waits_for_lock = activity->transaction_.is_waiting();
    report.waits_for = activity->wait_slot_.load(std::memory_order_relaxed);
  }
  return reports;
}

std::vector<ProgressRow> Activities::list_progress() {
  std::vector<ProgressRow> rows;
  const std::scoped_lock lock(mutex_);
  for (const auto& [pid, activity] : by_pid_) {
    if (const auto progress = runtime::Progress::of(activity->task_)) {
      const std::scoped_lock its_lock(activity->lock_);
      rows.push_back({pid, activity->report_.role, *progress});
    }
  }
  return rows;
}

std::vector<LockRow> Activities::list_locks(const txn::Transaction& asker) {
  std::vector<LockRow> rows;
  absl::flat_hash_map<const txn::Locker*, std::int32_t> pids;
  const std::scoped_lock lock(mutex_);
  for (const auto& [pid, activity] : by_pid_) {
    pids[activity->transaction_.locker()] = pid;
    for (const txn::Participant::Table& held : activity->transaction_.table_locks()) {
      rows.push_back({pid, {}, held.table, txn::mode_of(held.mode)});
    }
    for (const txn::AdvisoryLock& held : activity->transaction_.advisory_locks().list()) {
      rows.push_back({.pid = pid, .object = held.number, .advisory = held});
    }
  }
  absl::flat_hash_set<std::pair<const txn::Locker*, std::uint64_t>> listed;
  // Not a hash of the key, against which anyone could test guesses.
  absl::flat_hash_map<std::pair<TreeId, std::string>, std::uint64_t> row_numbers;
  for (const txn::LockWait& wait : asker.all_lock_waits()) {
    const bool on_row = wait.tree != TreeId{};
    LockRow row{
        pids[wait.waiter], wait.tree,
        on_row ? row_numbers.try_emplace({wait.tree, wait.key}, row_numbers.size()).first->second
               : load<std::uint64_t>(wait.key.data()),
        wait.mode, false};
    row.advisory = txn::AdvisoryLock::named({wait.tree, wait.key}, wait.mode);
    for (const auto& [holder, mode] : wait.holders) {
      if (on_row && listed.emplace(holder, row.object).second) {
        rows.push_back({pids[holder], wait.tree, row.object, mode});
      }
    }
    rows.push_back(row);
  }
  return rows;
}

std::vector<std::int32_t> Activities::list_blockers(std::int32_t pid) {
  const std::scoped_lock lock(mutex_);
  const auto found = by_pid_.find(pid);
  if (found == by_pid_.end()) {
    return {};
  }
  absl::flat_hash_map<const txn::Locker*, std::size_t> places;
  for (const txn::Locker* blocker : found->second->transaction_.blockers()) {
    places.emplace(blocker, places.size());
  }
  std::vector<std::int32_t> pids(places.size());
  for (auto each = by_pid_.begin(); each != by_pid_.end() && !places.empty(); ++each) {
    if (const auto place = places.extract(each->second->transaction_.locker())) {
      pids[place.mapped()] = each->first;
    }
  }
  return pids;
}

std::optional<types::Oid> Activities::role_of(std::int32_t pid) {
  const std::scoped_lock lock(mutex_);
  const auto found = by_pid_.find(pid);
  return found != by_pid_.end() ? std::optional(found->second->report_.role) : std::nullopt;
}

std::size_t Activities::count_sessions_of(types::Oid role) {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count(by_pid_, role,
                            [](const auto& each) { return each.second->report_.role; });
}

bool Activities::interrupt(std::int32_t pid, SqlError error) {
  const std::scoped_lock lock(mutex_);
  const auto found = by_pid_.find(pid);
  if (found == by_pid_.end()) {
    return false;
  }
  found->second->task_.interrupt(std::move(error));
  return true;
}

Activity::Activity(Activities& all, txn::Transaction& transaction, ActivityReport first)
    : all_(all), transaction_(transaction), report_(std::move(first)) {
  const std::scoped_lock lock(all_.mutex_);
  CHECK(all_.by_pid_.emplace(report_.pid, this).second, "two sessions have one pid");
  runtime::heap::add_connections(1);
}

Activity::~Activity() {
  runtime::heap::add_connections(-1);
  const std::scoped_lock lock(all_.mutex_);
  all_.by_pid_.erase(report_.pid);
}

std::string holder_name(std::int32_t pid) { return fmt::format("session {}", pid); }

SqlError cancelled_by_user() {
  return {sqlstate::kQueryCanceled, "canceling statement due to user request"};
}

SqlError terminated_by_administrator() {
  return SqlError(sqlstate::kAdminShutdown, "terminating connection due to administrator command")
      .fatal();
}

}  // namespace baton::sql
