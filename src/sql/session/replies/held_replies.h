// The one way from a session to its client. It tells a ReplyGate what happens, and does the
// waiting, releasing and withdrawing that the gate asks for.
//
// Invariant: whatever is written counts as showing the contents of rows, except by the two calls
// that say otherwise. So a new kind of reply cannot show an unsaved commit by an oversight.
//
// Invariant: an error that takes the place of replies leaves nothing behind that no rollback
// undoes. Advisory locks that they took are given back. Other effects keep them from being
// withdrawn.
//
// Invariant: a statement whose replies have been withdrawn fails. Even if something catches the
// error, the statement cannot go on after a handler, write a reply or commit.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "sql/session/client.h"
#include "sql/session/replies/reply_gate.h"
#include "txn/advisory_locks.h"
#include "txn/read_lease.h"

namespace baton::sql {

class Environment;

class HeldReplies {
 public:
  HeldReplies(Environment& env, Client& client);

  // To write to. Use the result at once, and do not keep it. Throws 40001 if what the transaction
  // has read is of no one state.
  Client& client();
  // A command tag. The statement has told reveal() what that shows.
  void complete(std::string_view tag);
  // For what shows no data: the reply to an empty query, a warning about the transaction's own
  // state, or making room.
  Client& client_without_data() { return client_; }

  // For what the client learns by other means, as from the absence of an error.
  void reveal(txn::Reveals reveals) { gate_.reveal(reveals); }
  void reveal_contents() { reveal(txn::Reveals::kContents); }

  // These are ReplyGate's events.
  void begin_exchange();
  void begin_step();
  void end_answer() { gate_.end_answer(); }
  void use_data() {
    gate_.use_data();
    note_request();
  }
  void note_request();
  void note_lock(const txn::AdvisoryLock& lock);
  // Call at once after an unlock, a setval(), a change to a slot and the like. It puts off cancels
  // and timeouts, so that the statement can end.
  void note_irreversible();
  void note_commit(bool wrote) {
    gate_.commit(wrote);
    whole_transactions_ = std::min(whole_transactions_ + (wrote ? 1 : 0), kHabit);
  }
  // Call around a procedure's COMMIT. It puts off cancels and timeouts in the same way.
  void before_inner_commit();
  void after_inner_commit(bool had_effect);
  void note_error(const SqlError& error);
  void finalize() { gate_.finalize(); }
  void finalize_new_replies() { gate_.finalize_new_replies(); }
  // A withdrawal closes the cursor, or it would go on after rows that its client never had.
  void note_moved_cursor(std::string_view name) { moved_cursors_.emplace(name); }
  // The statement timeout that the waits below are under.
  void set_time_limit(std::optional<Duration> limit) { time_limit_ = limit; }

  // Counts the replies written, and all else that running a statement again would do twice.
  std::uint64_t effects() const { return effects_; }
  void note_effect() { ++effects_; }
  // Counts those of them that note_lock() and note_irreversible() were told of.
  std::uint64_t lasting_effects() const { return lasting_effects_; }

  const ReplyGate& gate() const { return gate_; }
  bool may_leave() const;
  // A guess: no, if the client has lately sent each of its transactions in one piece.
  bool may_leave_before_commit() const { return whole_transactions_ < kHabit; }
  // Throws the error that has taken the place of the running statement's replies, if one has.
  void require_not_withdrawn() const {
    if (withdrawal_) [[unlikely]] {
      throw SqlError(*withdrawal_);
    }
  }

  // Begins the newest request's confirmation, so that it runs while the statement does.
  void ask_for_confirmation() { lease_.ask_for(round_); }

  // Lets the replies so far go, if they may, so that only later ones can be withdrawn.
  void reopen();
  // Waits until the replies may leave. If failing would undo all that they tell of, a cancel or a
  // timeout withdraws them.
  void await();
  // That wait, before a step that would make them final. It starts the statement's timeout.
  void await_while_withdrawable();
  // That wait for an error that the client has been given, once the statement has failed. If the
  // error is withdrawn, returns the one to give instead.
  std::optional<SqlError> await_error(const SqlError& error);

 private:
  static constexpr int kHabit = 8;

  void note_wait();
  bool lacks_confirmation() const;
  void await_confirmation();
  void await_or_withdraw();
  void pass();
  void release();
  void withdraw();

  Environment& env_;
  Client& client_;
  txn::ReadLease& lease_;
  ReplyGate gate_;
  txn::ReadLease::Round round_{};  // Of the newest request.
  int whole_transactions_ = 0;     // Commits since a reply was last due in the middle of one.
  std::uint64_t effects_ = 0;
  std::uint64_t lasting_effects_ = 0;
  std::optional<Duration> time_limit_;
  std::unique_ptr<SqlError> withdrawal_;
  Deadline commits_spared_until_ = kNever;  // Set by the step's first inner commit.
  absl::flat_hash_map<txn::AdvisoryLock, std::uint64_t> locks_;  // How often each was taken.
  std::set<std::string, std::less<>> moved_cursors_;
};

}  // namespace baton::sql
