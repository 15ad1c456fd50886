#include "sql/session/transactions/statement_retry.h"

#include <algorithm>

#include "runtime/interrupts.h"
#include "sql/session/environment.h"

namespace baton::sql {
namespace {

// A long statement that reads a busy table would never get through.
constexpr int kMostRetries = 100;
constexpr Duration kTimeForRetries = std::chrono::seconds(1);

bool can_run_twice(const ast::Statement& statement) {
  return statement.as<ast::QueryPtr>() != nullptr || statement.as<ast::Execute>() != nullptr ||
         statement.as<ast::Call>() != nullptr || statement.as<ast::Do>() != nullptr ||
         statement.as<ast::Explain>() != nullptr;
}

bool may_rest_on_rows(const SqlError& error) {
  return !runtime::is_interrupt(error) && error.state != sqlstate::kDeadlockDetected &&
         error.state != sqlstate::kInFailedSqlTransaction &&
         error.state != sqlstate::kLockNotAvailable;
}

}  // namespace

void StatementRetry::begin(const Portal& portal) {
  if (!std::exchange(is_retrying_, false)) {
    retries_ = 0;
  }
  end();
  env_.transaction.keep_reads();
  // A function could move another cursor, which no rollback undoes.
  const auto is_own = [&](const auto& named) { return named.second.get() == &portal; };
  if (can_run_twice(*portal.statement()->statement()) &&
      std::ranges::all_of(env_.portals.named(), is_own)) {
    portal_ = &portal;
    effects_ = env_.replies.effects();
    drawn_.emplace(env_.catalogs);
    env_.block.mark_statement();
  }
}

bool StatementRetry::is_possible(const Portal& portal) const {
  return portal_ == &portal && effects_ == env_.replies.effects() &&
         env_.block.has_statement_mark() && env_.transaction.has_movable_snapshot();
}

void StatementRetry::check(const Portal& portal) const {
  if (is_possible(portal)) {
    env_.transaction.require_current_reads();
  } else if (portal.statement()->statement()->as<ast::Transaction>() == nullptr) {
    env_.transaction.require_one_state(txn::Transaction::Shown::kReply);
  }
}

void StatementRetry::check(const SqlError& error) const {
  if (may_rest_on_rows(error) && error.state != sqlstate::kSerializationFailure) {
    env_.transaction.require_one_state(txn::Transaction::Shown::kError);
  }
}

bool StatementRetry::prepare(Portal& portal, const SqlError& error) {
  txn::Transaction& transaction = env_.transaction;
  const bool is_conflict = error.state == sqlstate::kSerializationFailure;
  if (!may_rest_on_rows(error) || !(is_conflict || transaction.is_ahead_of_snapshot())) {
    return false;
  }
  if (retries_ == 0) {
    last_retry_ = after(kTimeForRetries);
  }
  if (is_possible(portal) && retries_ < kMostRetries && Clock::now() < last_retry_ &&
      transaction.could_retry_statement()) {
    portal.close();
    portal.rewind();  // A closed one would lose its name.
    env_.block.undo_statement();
    drawn_->restore();
    if (!transaction.move_for_retry()) {
      throw is_conflict ? error : txn::concurrent_change("update");
    }
    ++retries_;
    is_retrying_ = true;
    env_.use_newest_catalog();
    return true;
  }
  return false;
}

void StatementRetry::end() {
  if (std::exchange(portal_, nullptr) != nullptr) {
    env_.block.forget_statement_mark();
    drawn_.reset();
  }
}

}  // namespace baton::sql
