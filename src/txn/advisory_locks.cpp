#include "txn/advisory_locks.h"

#include <absl/cleanup/cleanup.h>

#include <mutex>
#include <ranges>

#include "base/bytes.h"
#include "base/schedule_point.h"

namespace baton::txn {
namespace {

// Part of what a session costs, so that others' locks never refuse a job its guard.
constexpr std::size_t kUncountedAdvisoryLocks = 16;

}  // namespace

// The name is the number and then `is_pair`. A table's is a number alone.
std::optional<AdvisoryLock> AdvisoryLock::named(const LockName& name, LockMode mode) {
  if (name.tree != TreeId{} || name.key.size() == sizeof number) {
    return std::nullopt;
  }
  return AdvisoryLock{load<std::uint64_t>(name.key.data()), name.key.back() != 0,
                      mode == LockMode::kShare};
}

std::optional<Grant> AdvisoryLocks::acquire(const AdvisoryLock& lock, bool may_wait,
                                            Deadline deadline) {
  const std::size_t bytes = holds_.size() < kUncountedAdvisoryLocks ? 0 : LockBudget::kEntryBytes;
  absl::Cleanup on_failure = [&] { budget_.give_back(bytes); };
  // Row locks need the rest.
  if (bytes != 0 && (!budget_.take(bytes) || holds_.size() * bytes >= budget_.limit() / 2)) {
    throw budget_.exhausted();
  }
  std::string key;
  ByteWriter(key).fixed(lock.number).fixed<char>(lock.is_pair ? 1 : 0);
  Grant grant;
  const LockTable::Result result =
      locks_.request(locker_,
                     {.name = {TreeId{}, key},
                      .mode = lock.shared ? LockMode::kShare : LockMode::kUpdate,
                      .may_wait = may_wait,
                      .outlasts_others = true},
                     grant);
  if (result == LockTable::Result::kBusy) {
    return std::nullopt;
  }
  if (result == LockTable::Result::kQueued) {
    schedule_point("advisory.before_wait");
    locks_.wait(locker_, grant, {deadline});
  }
  std::move(on_failure).Cancel();
  return grant;
}

bool AdvisoryLocks::lock(const AdvisoryLock& lock, AdvisoryScope scope, bool may_wait,
                         Deadline deadline) {
  auto found = holds_.find(lock);
  if (found == holds_.end()) {
    const std::optional<Grant> grant = acquire(lock, may_wait, deadline);
    if (!grant) {
      return false;
    }
    const std::scoped_lock guard(holds_lock_);
    found = holds_.emplace(lock, Hold{*grant}).first;
  }
  Hold& hold = found->second;
  if (scope == AdvisoryScope::kSession) {
    ++hold.by_session;
  } else if (!std::exchange(hold.by_transaction, true)) {
    of_transaction_.push_back(lock);
  }
  return true;
}

void AdvisoryLocks::release_if_unused(Holds::iterator hold, runtime::WakeBatch& wakes) {
  if (hold->second.by_session == 0 && !hold->second.by_transaction) {
    locks_.release(locker_, hold->second.grant, wakes);
    if (holds_.size() > kUncountedAdvisoryLocks) {
      budget_.give_back(LockBudget::kEntryBytes);
    }
    const std::scoped_lock guard(holds_lock_);
    holds_.erase(hold);
  }
}

bool AdvisoryLocks::unlock(const AdvisoryLock& lock) {
  const auto found = holds_.find(lock);
  if (found == holds_.end() || found->second.by_session == 0) {
    return false;
  }
  --found->second.by_session;
  runtime::WakeBatch wakes;
  release_if_unused(found, wakes);
  return true;
}

void AdvisoryLocks::unlock_all() {
  runtime::WakeBatch wakes;
  for (auto next = holds_.begin(); next != holds_.end();) {
    next->second.by_session = 0;
    release_if_unused(next++, wakes);
  }
}

void AdvisoryLocks::release_after(std::size_t kept, runtime::WakeBatch& wakes) {
  for (; of_transaction_.size() > kept; of_transaction_.pop_back()) {
    const auto found = holds_.find(of_transaction_.back());
    found->second.by_transaction = false;
    release_if_unused(found, wakes);
  }
}

std::vector<AdvisoryLock> AdvisoryLocks::list() {
  const std::scoped_lock guard(holds_lock_);
  const auto locks = holds_ | std::views::keys;
  return {locks.begin(), locks.end()};
}

}  // namespace baton::txn
