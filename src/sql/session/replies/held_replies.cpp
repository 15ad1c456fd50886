#include "sql/session/replies/held_replies.h"

#include <algorithm>

#include "base/schedule_point.h"
#include "sql/session/environment.h"
#include "txn/read_lease.h"
#include "txn/store.h"

namespace baton::sql {
namespace {

constexpr Duration kLeastWait = std::chrono::seconds(1);
// A statement that goes on for longer is doing something else, which must be possible to stop.
constexpr Duration kTimeToEnd = std::chrono::seconds(1);

SqlError unsaved_holder_timed_out() {
  return txn::lock_timed_out().with_detail(
      "The lock's last holder has committed, and that commit is not yet saved.");
}

}  // namespace

HeldReplies::HeldReplies(Environment& env, Client& client)
    : env_(env), client_(client), lease_(env.engine.store.read_lease()) {}

Client& HeldReplies::client() {
  require_not_withdrawn();
  env_.transaction.require_one_state(txn::Transaction::Shown::kReply);
  reveal_contents();
  note_effect();
  return client_;
}

void HeldReplies::complete(std::string_view tag) {
  require_not_withdrawn();
  client_.complete(tag);
  if (gate_.has_unreleased_commit() && may_leave()) {
    gate_.release_commit();
    release();
  }
}

void HeldReplies::begin_exchange() {
  gate_.begin_exchange();
  reopen();
}

void HeldReplies::begin_step() {
  gate_.begin_step();
  withdrawal_.reset();
  commits_spared_until_ = kNever;
  runtime::Task::current().resume_interrupts();
  reopen();
}

void HeldReplies::note_request() {
  round_ = lease_.next_round();
  gate_.note_request();
}

void HeldReplies::note_lock(const txn::AdvisoryLock& lock) {
  schedule_point("effect.made");
  note_effect();
  ++lasting_effects_;
  ++locks_[lock];
  gate_.take_lock();
}

void HeldReplies::note_irreversible() {
  schedule_point("effect.made");
  note_effect();
  ++lasting_effects_;
  gate_.make_irreversible_effect();
  locks_.clear();
  runtime::Task::current().defer_interrupts(kTimeToEnd);
}

// Each commit gives the statement new time to end. So one that keeps committing is stopped just
// before a commit, where the error is true of that commit.
void HeldReplies::before_inner_commit() {
  if (Clock::now() >= commits_spared_until_) {
    runtime::Task::current().resume_interrupts();
    runtime::Task::current().check_interrupt();
  }
}

void HeldReplies::after_inner_commit(bool had_effect) {
  commits_spared_until_ = std::min(commits_spared_until_, after(kTimeToEnd));
  runtime::Task::current().defer_interrupts(kTimeToEnd);
  if (had_effect) {
    note_irreversible();
  }
}

bool HeldReplies::may_leave() const {
  const ReplyGate::Needs needs = gate_.needs();
  return (!needs.saved || env_.transaction.is_saved(*needs.saved)) &&
         (!needs.confirmation || lease_.is_confirmed(round_));
}

void HeldReplies::reopen() {
  if (may_leave()) {
    release();
    gate_.reopen();
    moved_cursors_.clear();
  }
}

void HeldReplies::note_wait() {
  whole_transactions_ = env_.transaction.id() != TxnId{} ? 0 : whole_transactions_;
}

void HeldReplies::await() {
  note_wait();
  const ReplyGate::Action action = gate_.to_send(may_leave());
  if (action == ReplyGate::Action::kWaitOrWithdraw) [[unlikely]] {
    await_or_withdraw();
  } else if (action == ReplyGate::Action::kWait) [[unlikely]] {
    env_.transaction.await_saved(*gate_.needs().saved);
    await_confirmation();
  }
  pass();
}

// If the statement has ended, its client may have paused since, so the wait has the whole limit to
// itself. A statement that changes the limit runs under the old one, which must not be too short
// ever to be lifted.
void HeldReplies::await_while_withdrawable() {
  note_wait();
  if (gate_.to_send(may_leave()) != ReplyGate::Action::kWaitOrWithdraw) {
    return;
  }
  if (time_limit_) {
    const bool is_kept = time_limit_ == env_.settings.values().statement_timeout;
    env_.statement_timeout.start(is_kept ? *time_limit_ : std::max(*time_limit_, kLeastWait));
  }
  await();
}

// The statement's own time may be up, so its error gets some more.
std::optional<SqlError> HeldReplies::await_error(const SqlError& error) {
  const bool is_cancel = error.is_cancel();
  std::optional<SqlError> instead;
  const ReplyGate::Action action = gate_.after_error(is_cancel, may_leave());
  if (action == ReplyGate::Action::kWithdraw) {
    withdraw();
    instead = error;
  } else if (action == ReplyGate::Action::kWaitOrWithdraw) {
    if (is_cancel || time_limit_) {
      env_.statement_timeout.start(is_cancel ? kLeastWait : std::max(*time_limit_, kLeastWait));
    }
    try {
      await();
    } catch (const SqlError& interrupt) {
      if (interrupt.ends_session) {
        throw;
      }
      instead = is_cancel ? error : interrupt;
      withdrawal_.reset();
    }
    env_.statement_timeout.stop();
  }
  gate_.finalize();
  if (gate_.is_withdrawn()) {
    for (const std::string& name : moved_cursors_) {
      env_.portals.close(name);
    }
  }
  return instead;
}

void HeldReplies::note_error(const SqlError& error) {
  withdrawal_.reset();
  if (error.is_cancel() && !lacks_confirmation()) {
    round_ = {};  // It says nothing about the data.
  }
  reveal_contents();
}

bool HeldReplies::lacks_confirmation() const {
  return gate_.wants_confirmation() && !lease_.is_confirmed(round_);
}

void HeldReplies::await_confirmation() {
  if (lacks_confirmation()) {
    schedule_point("reply.before_confirmation");
    lease_.await_confirmation(round_);
  }
}

// The commit has passed its locks on, but to the client this is still the wait for them.
void HeldReplies::await_or_withdraw() {
  try {
    if (const txn::Reveals reveals = *gate_.needs().saved; !env_.transaction.is_saved(reveals)) {
      runtime::Timeout timeout(unsaved_holder_timed_out);
      timeout.start(env_.settings.values().lock_timeout);
      env_.transaction.await_saved(reveals);
    }
    await_confirmation();
  } catch (const SqlError& error) {
    if (!error.ends_session) {
      withdraw();
      withdrawal_ = std::make_unique<SqlError>(error);
    }
    throw;
  }
}

void HeldReplies::pass() {
  gate_.pass();
  if (!locks_.empty()) [[unlikely]] {
    locks_ = {};
  }
}

void HeldReplies::release() {
  client_.release_replies();
  pass();
}

void HeldReplies::withdraw() {
  client_.withdraw_replies();
  for (auto [lock, times] : std::exchange(locks_, {})) {
    while (times > 0 && env_.transaction.advisory_locks().unlock(lock)) {
      --times;
    }
  }
  gate_.withdraw();
}

}  // namespace baton::sql
