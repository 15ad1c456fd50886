#include "sql/session/subscriptions/subscribers.h"

#include <spdlog/spdlog.h>

#include "runtime/idle_workers.h"
#include "sql/session/engine.h"
#include "sql/session/subscriptions/attempt.h"
#include "sql/session/subscriptions/proof.h"

namespace baton::sql::subscriptions {

void Subscribers::start() {
  std::unique_lock lock(mutex_);
  if (!is_started_) {
    lock.unlock();
    start_all();
  }
}

void Subscribers::start_all() {
  std::vector<Oid> all;
  if (engine_.store.is_primary()) {
    txn::Transaction transaction(engine_.store);
    const catalog::CatalogPtr newest = engine_.catalogs.committed(transaction.newest_view());
    for (const catalog::Subscription& subscription : newest->subscriptions()) {
      all.push_back(subscription.oid);
    }
  } else {
    all = {catalog::kNoOid};
  }
  const std::scoped_lock lock(mutex_);
  runtime::Task::current().check_interrupt();
  is_started_ = true;
  for (const Oid subscription : all) {
    spawn(subscription, {});
  }
}

void Subscribers::stop(const SqlError& reason) {
  const std::scoped_lock lock(mutex_);
  is_started_ = false;
  for (auto& [subscription, attempt] : attempts_) {
    attempt.task->interrupt(reason);
    attempt.is_outdated = true;
  }
  for (const auto& [subscription, proof] : proofs_) {
    proof->interrupt(reason);
  }
}

void Subscribers::await_end() {
  std::unique_lock lock(mutex_);
  while (!attempts_.empty() || !proofs_.empty()) {
    ended_.wait_until(lock, kNever);
  }
}

void Subscribers::restart(Oid subscription) {
  const std::scoped_lock lock(mutex_);
  if (const auto running = attempts_.find(subscription); running != attempts_.end()) {
    running->second.task->interrupt(subscription_changed());
    running->second.is_outdated = true;
  }
  spawn(subscription, {});
}

void Subscribers::restart_quietly(Oid subscription) {
  update(subscription,
         [](Status& status) { status.awaits_slot_until = after(std::chrono::seconds(30)); });
  restart(subscription);
}

void Subscribers::start_proof(Oid subscription) {
  const std::scoped_lock lock(mutex_);
  if (is_started_ && !proofs_.contains(subscription)) {
    proofs_.emplace(subscription,
                    runtime::spawn_on((subscription + 1) % runtime::worker_count(), [=, this] {
                      prove_tables(engine_, subscription);
                      const std::scoped_lock ending(mutex_);
                      proofs_.erase(subscription);
                      ended_.notify_all();
                    }));
  }
}

void Subscribers::cancel_proof(Oid subscription) {
  const std::scoped_lock lock(mutex_);
  if (const auto running = proofs_.find(subscription); running != proofs_.end()) {
    running->second->interrupt(subscription_changed());
  }
}

void Subscribers::spawn(Oid subscription, Duration pause) {
  if (is_started_ && !attempts_.contains(subscription)) {
    attempts_.emplace(subscription,
                      Attempt{runtime::spawn_on(subscription % runtime::worker_count(), [=, this] {
                        const std::optional<Duration> next_pause = run(subscription, pause);
                        const std::scoped_lock lock(mutex_);
                        finish(subscription, next_pause);
                      })});
  }
}

std::optional<Duration> Subscribers::run(Oid subscription, Duration pause) try {
  runtime::sleep_for(pause, runtime::Interruptible::kYes);
  if (subscription != catalog::kNoOid) {
    return attempt_to_follow(engine_, subscription);
  }
  while (!engine_.store.is_primary()) {
    runtime::sleep_for(std::chrono::milliseconds(500), runtime::Interruptible::kYes);
  }
  start_all();
  return std::nullopt;
} catch (const std::exception& error) {
  spdlog::debug("a subscription's session has ended: {}", error.what());
  return std::chrono::seconds(1);
}

void Subscribers::finish(Oid subscription, std::optional<Duration> pause) try {
  const bool is_outdated = attempts_.extract(subscription).mapped().is_outdated;
  ended_.notify_all();
  if (is_outdated || pause) {
    spawn(subscription, is_outdated ? Duration() : *pause);
  }
} catch (const std::system_error& error) {
  statuses_[subscription].error =
      SqlError(sqlstate::kOutOfMemory, "cannot start its session: {}", error.what())
          .with_hint("ALTER SUBSCRIPTION ... ENABLE tries again.");
}

// Clients' count up from one.
std::int32_t Subscribers::new_pid() {
  const std::scoped_lock lock(mutex_);
  return INT32_MAX - static_cast<std::int32_t>(pids_given_++ % 100'000'000);
}

void Subscribers::update(Oid subscription, absl::FunctionRef<void(Status&)> change) {
  const std::scoped_lock lock(mutex_);
  change(statuses_[subscription]);
}

Status Subscribers::status_of(Oid subscription) {
  const std::scoped_lock lock(mutex_);
  const auto found = statuses_.find(subscription);
  return found != statuses_.end() ? found->second : Status();
}

void Subscribers::keep_unstored_fingerprint(Oid subscription, Oid table, std::string bytes) {
  const std::scoped_lock lock(mutex_);
  if (bytes.empty()) {
    fingerprints_[subscription].erase(table);
  } else {
    fingerprints_[subscription][table] = std::move(bytes);
  }
}

std::map<Oid, std::string> Subscribers::unstored_fingerprints(Oid subscription) {
  const std::scoped_lock lock(mutex_);
  return fingerprints_[subscription];
}

void Subscribers::forget(Oid subscription) {
  const std::scoped_lock lock(mutex_);
  fingerprints_.erase(subscription);
  statuses_.erase(subscription);
}

std::size_t Subscribers::count_failing() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count_if(statuses_,
                               [](const auto& each) { return each.second.error.has_value(); });
}

}  // namespace baton::sql::subscriptions
