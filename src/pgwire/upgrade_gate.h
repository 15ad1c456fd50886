// Runs an engine's upgrade (sql/session/old_releases/upgrade.h) in the background, and holds logins
// back until it is done or postponed. So it needs no client to start it, and none that hangs up can
// undo it. Behind the gate it also moves wide values apart (catalog/side_mover.h). Thread-safe.
#pragma once

#include <memory>
#include <optional>

#include "runtime/scheduler.h"
#include "runtime/sync.h"
#include "sql/session/engine.h"

namespace baton::pgwire {

class UpgradeGate {
 public:
  // Tries until it succeeds or is stopped. Does nothing if it is under way.
  void start(runtime::Scheduler& scheduler, sql::Engine& engine);
  void stop(const SqlError& reason);
  // After stop(): waits until the engine is no longer in use, and closes the gate for the next one.
  void close();

  // Waits, interruptibly. Throws the error of an attempt that began after the call.
  void pass();

 private:
  void run(sql::Engine& engine);
  void move_values(runtime::Scheduler& scheduler, sql::Engine& engine);

  runtime::Mutex mutex_;
  runtime::ConditionVariable changed_;
  bool is_open_ GUARDED_BY_LOCK(mutex_) = false;
  std::optional<SqlError> failure_ GUARDED_BY_LOCK(mutex_);
  std::uint64_t attempts_ GUARDED_BY_LOCK(mutex_) = 0;  // Begun so far.
  std::uint64_t failed_attempt_ GUARDED_BY_LOCK(mutex_) = 0;
  std::shared_ptr<runtime::Task> task_ GUARDED_BY_LOCK(mutex_);
  std::shared_ptr<runtime::Task> mover_ GUARDED_BY_LOCK(mutex_);
  std::size_t running_ GUARDED_BY_LOCK(mutex_) = 0;  // Counts stopped tasks too, until they end.
};

}  // namespace baton::pgwire
