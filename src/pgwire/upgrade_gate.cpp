#include "pgwire/upgrade_gate.h"

#include <spdlog/spdlog.h>

#include <mutex>
#include <utility>

#include "sql/session/upgrade.h"

namespace baton::pgwire {
namespace {

constexpr Duration kPause = std::chrono::seconds(1);

std::optional<SqlError> attempt(sql::Engine& engine) try {
  sql::finish_upgrade(engine);
  return std::nullopt;
} catch (const SqlError& error) {
  return error;
} catch (const std::exception& error) {
  return SqlError(sqlstate::kInternalError, "{}", error.what());
}

}  // namespace

void UpgradeGate::start(runtime::Scheduler& scheduler, sql::Engine& engine) {
  const std::scoped_lock lock(mutex_);
  if (!is_open_ && !task_) {
    task_ = scheduler.spawn([this, &engine] { run(engine); });
    ++running_;
  }
}

void UpgradeGate::run(sql::Engine& engine) {
  const auto is_wanted = [this] { return !is_open_ && task_.get() == &runtime::Task::current(); };
  std::unique_lock lock(mutex_);
  while (is_wanted()) {
    lock.unlock();
    const std::optional<SqlError> failure = attempt(engine);
    lock.lock();
    if (is_wanted()) {
      is_open_ = !failure;
      failure_ = failure;
      changed_.notify_all();
      if (failure) {
        spdlog::warn("no client can log in until the tables are up to date: {}", failure->message);
        changed_.wait_until(lock, after(kPause));
      }
    }
  }
  --running_;
  changed_.notify_all();
}

void UpgradeGate::stop(const SqlError& reason) {
  const std::scoped_lock lock(mutex_);
  if (const auto task = std::exchange(task_, nullptr); task && !is_open_) {
    task->interrupt(reason);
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
  while (!is_open_) {
    if (failure_) {
      throw SqlError(*failure_);
    }
    changed_.wait_until(lock, kNever, runtime::Interruptible::kYes);
  }
}

}  // namespace baton::pgwire
