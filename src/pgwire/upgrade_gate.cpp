#include "pgwire/upgrade_gate.h"

#include <spdlog/spdlog.h>

#include <mutex>
#include <utility>

#include "base/schedule_point.h"
#include "catalog/side_mover.h"
#include "sql/session/old_releases/upgrade.h"
#include "sql/session/subscriptions/subscribers.h"

namespace baton::pgwire {
namespace {

constexpr Duration kPause = std::chrono::seconds(1);

std::optional<SqlError> attempt(sql::Engine& engine, bool was_open) try {
  schedule_point("upgrade.attempt");
  if (!was_open) {
    sql::finish_upgrade(engine);
  }
  engine.subscribers->start();  // They wait for the upgrade, as clients do.
  if (was_open) {
    sql::resume_upgrade(engine);
  }
  return std::nullopt;
} catch (const SqlError& error) {
  return error;
} catch (const std::exception& error) {
  return SqlError(sqlstate::kInternalError, "{}", error.what());
}

}  // namespace

void UpgradeGate::start(runtime::Scheduler& scheduler, sql::Engine& engine) {
  const std::scoped_lock lock(mutex_);
  if (!task_) {
    task_ = scheduler.spawn([this, &engine] { run(engine); });
    ++running_;
    mover_ = scheduler.spawn([&, this] { move_values(scheduler, engine); });
    ++running_;
  }
}

void UpgradeGate::move_values(runtime::Scheduler& scheduler, sql::Engine& engine) {
  try {
    for (std::unique_lock lock(mutex_); !is_open_;) {
      changed_.wait_until(lock, kNever, runtime::Interruptible::kYes);
    }
    catalog::keep_moving_values_apart(engine.catalogs, engine.store, engine.rows_moved_apart);
  } catch (const SqlError& interrupt) {
    spdlog::debug("wide values are no longer moved: {}", interrupt.message);
  }
  const std::scoped_lock lock(mutex_);
  if (mover_.get() == &runtime::Task::current()) {  // It was ended as the oldest writer.
    mover_ = scheduler.spawn([&, this] { move_values(scheduler, engine); });
    return;
  }
  --running_;
  changed_.notify_all();
}

void UpgradeGate::run(sql::Engine& engine) {
  const auto is_wanted = [this]() REQUIRES_LOCK(mutex_) {
    return task_.get() == &runtime::Task::current();
  };
  std::unique_lock lock(mutex_);
  while (is_wanted()) {
    const bool was_open = is_open_;
    const std::uint64_t number = ++attempts_;
    lock.unlock();
    const std::optional<SqlError> failure = attempt(engine, was_open);
    lock.lock();
    if (!is_wanted() || (was_open && !failure)) {
      break;
    }
    is_open_ = was_open || !failure;
    failure_ = failure;
    failed_attempt_ = number;
    changed_.notify_all();
    if (failure) {
      spdlog::warn("{}: {}",
                   is_open_ ? "the postponed upgrade failed"
                            : "no client can log in until the tables are up to date",
                   failure->message);
      changed_.wait_until(lock, after(kPause));
    }
  }
  --running_;
  changed_.notify_all();
}

void UpgradeGate::stop(const SqlError& reason) {
  const std::scoped_lock lock(mutex_);
  if (const auto task = std::exchange(task_, nullptr); task) {
    task->interrupt(reason);
    std::exchange(mover_, nullptr)->interrupt(reason);
    failure_.reset();
    changed_.notify_all();
  }
}

void UpgradeGate::close() {
  std::unique_lock lock(mutex_);
  while (running_ != 0) {
    changed_.wait_until(lock, kNever);
  }
  is_open_ = false;
}

void UpgradeGate::pass() {
  std::unique_lock lock(mutex_);
  for (const std::uint64_t earlier = attempts_; !is_open_;) {
    if (failure_ && failed_attempt_ > earlier) {
      throw SqlError(*failure_);
    }
    schedule_point("upgrade.login_waits");
    changed_.wait_until(lock, kNever, runtime::Interruptible::kYes);
  }
}

}  // namespace baton::pgwire
