#include "sql/session/activity.h"

#include <algorithm>

#include "base/check.h"

namespace baton::sql {

std::vector<ActivityReport> Activities::list() {
  std::vector<ActivityReport> reports;
  const std::scoped_lock lock(mutex_);
  reports.reserve(by_pid_.size());
  for (const auto& [pid, activity] : by_pid_) {
    const std::scoped_lock report_lock(activity->lock_);
    reports.emplace_back(activity->report_).waits_for_lock = activity->transaction_.is_waiting();
  }
  return reports;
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

Activity::Activity(Activities& all, const txn::Transaction& transaction, ActivityReport first)
    : all_(all), transaction_(transaction), report_(std::move(first)) {
  const std::scoped_lock lock(all_.mutex_);
  CHECK(all_.by_pid_.emplace(report_.pid, this).second, "two sessions have one pid");
}

Activity::~Activity() {
  const std::scoped_lock lock(all_.mutex_);
  all_.by_pid_.erase(report_.pid);
}

SqlError cancelled_by_user() {
  return {sqlstate::kQueryCanceled, "canceling statement due to user request"};
}

SqlError terminated_by_administrator() {
  return SqlError(sqlstate::kAdminShutdown, "terminating connection due to administrator command")
      .fatal();
}

}  // namespace baton::sql
