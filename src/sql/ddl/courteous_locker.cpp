#include "sql/ddl/courteous_locker.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "runtime/task.h"

namespace baton::sql::ddl {
namespace {

constexpr Duration kLeastPatience = std::chrono::milliseconds(20);
constexpr int kMostDeadlocks = 100;

using InDeadlock = txn::Transaction::InDeadlock;

}  // namespace

CourteousLocker::CourteousLocker(const Context& context, IfNoOrderWorks last_resort)
    : context_(context), transaction_(context.session.transaction()), last_resort_(last_resort) {}

void CourteousLocker::run(absl::FunctionRef<void()> step) {
  const txn::Savepoint start = transaction_.savepoint();
  while (const std::optional<GaveWay> gave_way = try_step(step)) {
    session_.restore();
    transaction_.rollback_to(start, txn::Rollback::kInternal);
    context_.session.rolled_back_to_savepoint();
    holding_since_.reset();
    const Duration waited = std::exchange(waited_, {});
    if (gave_way->was_deadlocked) {
      waited_in_vain_ += waited;
      std::erase(first_, gave_way->table);
      first_.insert(first_.begin(), gave_way->table);
    } else {
      outwait_writers(gave_way->table);
      transaction_.rollback_to(start, txn::Rollback::kInternal);
    }
    runtime::yield_point();
  }
}

std::optional<CourteousLocker::GaveWay> CourteousLocker::try_step(absl::FunctionRef<void()> step) {
  try {
    for (const catalog::Oid table : first_) {
      lock(table);
    }
    step();
    return std::nullopt;
  } catch (const GaveWay& gave_way) {
    return gave_way;
  }
}

Deadline CourteousLocker::lock_deadline() const {
  const Deadline deadline = transaction_.lock_deadline();
  return deadline == kNever ? kNever : deadline - waited_in_vain_;
}

void CourteousLocker::lock(catalog::Oid table) {
  const std::size_t held = transaction_.table_lock_count();
  const absl::Cleanup timed = [this, began = Clock::now()] { waited_ += Clock::now() - began; };
  if (holding_since_ && can_repeat()) {
    lock_or_give_way(table);
  } else {
    transaction_.lock_exclusively(table, lock_deadline(), InDeadlock::kAnyoneFails);
  }
  if (!holding_since_ && transaction_.table_lock_count() > held) {
    holding_since_ = Clock::now();
  }
}

// Work that has held writers up for long is worth a wait as long, since it would be done again.
void CourteousLocker::lock_or_give_way(catalog::Oid table) {
  const auto learned = patience_.find(table);
  const Deadline patient_until =
      after(std::max<Duration>({kLeastPatience, Clock::now() - *holding_since_,
                                learned != patience_.end() ? learned->second : Duration()}));
  const Deadline timeout = lock_deadline();
  try {
    transaction_.lock_exclusively(table, std::min(timeout, patient_until), InDeadlock::kThisFails);
  } catch (const SqlError& error) {
    const bool is_deadlock = error.state == sqlstate::kDeadlockDetected;
    if (is_deadlock ? last_resort_ == IfNoOrderWorks::kPersist || ++deadlocks_ < kMostDeadlocks
                    : error.state == sqlstate::kLockNotAvailable && patient_until < timeout) {
      throw GaveWay{table, is_deadlock};
    }
    throw;
  }
}

// One slow writer may be an exception. A second shows how long this table's writers take.
void CourteousLocker::outwait_writers(catalog::Oid table) {
  const Deadline began = Clock::now();
  transaction_.lock_exclusively(table, lock_deadline(), InDeadlock::kAnyoneFails);
  const Duration waited = Clock::now() - began;
  if (const auto [known, is_first] = patience_.try_emplace(table, kLeastPatience); !is_first) {
    known->second = 2 * (known->second + waited);
  }
}

}  // namespace baton::sql::ddl
