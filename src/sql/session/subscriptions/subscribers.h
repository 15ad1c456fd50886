// Runs each enabled subscription on a primary, and says how they are doing. Thread-safe.
//
// Each attempt is a fiber of its own, since an interrupt that ends a session is never taken back.
// A subscription has one at a time, and the one that ends starts the next. Beside it, one
// fiber at most proves its tables.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "catalog/shape.h"
#include "runtime/sync.h"
#include "stream/progress.h"

namespace baton::sql {
class Engine;
}

namespace baton::sql::subscriptions {

using catalog::Oid;

// Times are timestamptz values, and zero for none.
struct Status {
  std::map<std::int32_t, Oid> sessions;  // By their pids, with the table that each is copying.
  Lsn received{};
  Lsn confirmed{};
  std::int64_t sent_at = 0;
  std::int64_t received_at = 0;
  std::int64_t confirmed_at = 0;
  Lsn held_at{};                   // If set, an attempt applies no transaction from there on.
  bool is_held_for_proof = false;  // So the attempt passes no stop to get there.
  // After a comparison has restarted it, its last stream may have the slot until then.
  Deadline awaits_slot_until{};
  // Unproven tables that have had no unsafe change since their comparison began.
  std::set<Oid> being_proved;
  // For a table that its comparison has stopped, what both sides were like then.
  std::map<Oid, std::string> compared_as;
  std::string proof_failure;  // The last that was logged.
  // On the last primary, until this one has got further. Nothing before the first attempt.
  std::optional<bool> was_stopped;
  bool has_met_doubts = false;        // Since it last had none.
  bool is_checking = false;           // As in stream::Standing.
  std::optional<SqlError> error;      // Until it has got past what failed.
  std::uint64_t failed_revision = 0;  // Of the subscription, then.
  Lsn failed_commit{};                // Zero if no transaction was to blame.
  Lsn refused_after{};  // Where the publisher last ended a stream for a missing publication.
  bool is_backlog_refused = false;  // The last error was that one.
  std::string witnessed_start;      // Of the publisher that was last found to have the copies.
  std::int64_t failed_at = 0;
  int failures_in_a_row = 0;
  std::size_t hosts_passed_over = 0;  // One that takes connections may still be unable to serve.
  std::map<std::string_view, std::uint64_t> counts;  // By pg_stat_subscription_stats' columns.
};

class Subscribers {
 public:
  explicit Subscribers(Engine& engine) : engine_(engine) {}

  // From a fiber that is interrupted before any stop(). Starts them as soon as this is a primary.
  void start();
  void stop(const SqlError& reason);
  // After stop(): waits until the engine is no longer in use.
  void await_end();

  // For a transaction that has changed the subscription, and holds its lock. The next attempt waits
  // for that lock, and so learns how the transaction has ended.
  void restart(Oid subscription);

  // The same for a comparison, which does not want a slot that is still in use taken for a stop.
  void restart_quietly(Oid subscription);
  // Has its unproven tables compared, unless that is under way.
  void start_proof(Oid subscription);
  // Does not wait. The next attempt starts another.
  void cancel_proof(Oid subscription);

  std::int32_t new_pid();
  void update(Oid subscription, absl::FunctionRef<void(Status&)> change);
  Status status_of(Oid subscription);
  // For fingerprint.h, before cluster version 6. By table, and none forgets it.
  void keep_unstored_fingerprint(Oid subscription, Oid table, std::string bytes);
  std::map<Oid, std::string> unstored_fingerprints(Oid subscription);
  void forget(Oid subscription);
  std::size_t count_failing();

 private:
  struct Attempt {
    std::shared_ptr<runtime::Task> task;
    bool is_outdated = false;
  };

  void start_all();
  // These need the mutex. No OID stands for the wait for a promotion.
  void spawn(Oid subscription, Duration pause) REQUIRES_LOCK(mutex_);
  void finish(Oid subscription, std::optional<Duration> pause) REQUIRES_LOCK(mutex_);
  std::optional<Duration> run(Oid subscription, Duration pause);

  Engine& engine_;
  runtime::Mutex mutex_;
  runtime::ConditionVariable ended_;
  bool is_started_ GUARDED_BY_LOCK(mutex_) = false;
  std::map<Oid, Attempt> attempts_ GUARDED_BY_LOCK(mutex_);
  std::map<Oid, std::shared_ptr<runtime::Task>> proofs_ GUARDED_BY_LOCK(mutex_);
  std::map<Oid, Status> statuses_ GUARDED_BY_LOCK(mutex_);
  std::map<Oid, std::map<Oid, std::string>> fingerprints_ GUARDED_BY_LOCK(mutex_);
  std::uint32_t pids_given_ GUARDED_BY_LOCK(mutex_) = 0;
};

}  // namespace baton::sql::subscriptions
