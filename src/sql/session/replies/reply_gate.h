// Decides what becomes of the replies that a session has written and not yet sent. It does no I/O:
// events go in, and out comes what the replies need and what to do about it (held_replies.h).
//
// Locks pass on before a commit is saved. Say that A's commit is appended, and B then reads A's
// row. B's reply must wait until A's commit is saved. If B is cancelled meanwhile, an error may
// take the reply's place, but only if failing undoes all that the reply told of.
//
// Invariants:
// - Replies leave only once their needs are met.
// - Whatever tells of data, be it only by a count or by not failing, needs a confirmation.
// - They are never withdrawn if they tell of something that failing would not undo.
// - Until the next exchange, what they need only grows, unless they are withdrawn.
#pragma once

#include <cstdint>
#include <optional>

#include "txn/types.h"

namespace baton::sql {

class ReplyGate {
 public:
  struct Needs {
    // The commits that must be saved are those that so much depends on.
    std::optional<txn::Reveals> saved;
    // A voter must confirm that this primary had not been deposed when the request came.
    bool confirmation = false;
  };

  enum class Action : std::uint8_t {
    kSend,
    kWait,            // An interrupt leaves the replies where they are.
    kWaitOrWithdraw,  // An interrupt withdraws them.
    kWithdraw,
  };

  // The client has had everything, and its next request has come.
  void begin_exchange() {
    reveals_ = txn::Reveals::kExistence;
    only_steered_ = true;
    has_unreleased_commit_ = just_committed_ = false;
  }
  void begin_step() { step_took_lock_ = just_committed_ = step_had_effect_ = false; }
  // ReadyForQuery is written, so no error that follows can be taken for the last step's outcome.
  void end_answer() { step_had_effect_ = false; }
  // A step does more than begin a transaction, end one that has no changes, or mark a savepoint.
  void use_data() { only_steered_ = false; }
  // A commit that is saved after this is as good as a voter's confirmation.
  void note_request() { committed_since_request_ = false; }
  void reveal(txn::Reveals reveals) {
    reveals_ = reveals == txn::Reveals::kContents ? reveals : reveals_;
  }
  // An advisory lock of the session, which a withdrawal gives back.
  void take_lock() { step_took_lock_ = has_locks_ = true; }
  void make_irreversible_effect() {
    is_irreversible_ = step_had_effect_ = true;
    has_locks_ = false;
  }
  void commit(bool wrote) {
    just_committed_ = true;
    committed_since_request_ |= wrote;
    has_unreleased_commit_ |= wrote;
    step_had_effect_ |= wrote;
  }
  // The replies will tell of something that outlasts a failure, such as a prepared statement.
  void finalize() { held_ = held_ == Held::kWithdrawn ? held_ : Held::kFinal; }
  // As that, for replies that are written after any withdrawal.
  void finalize_new_replies() { held_ = Held::kFinal; }

  // The replies so far are sure to be sent.
  void pass() { is_irreversible_ = has_locks_ = false; }
  void release_commit() { has_unreleased_commit_ = false; }
  // They have been released, and those that follow start afresh.
  void reopen() { held_ = Held::kWithdrawable; }
  void withdraw() {
    pass();
    held_ = Held::kWithdrawn;
  }

  Needs needs() const {
    if (held_ == Held::kWithdrawn || !tells_of_data()) {
      return {};
    }
    return {reveals_, wants_confirmation()};
  }
  // Whether the replies would be stale if this primary had been deposed before the request came.
  bool wants_confirmation() const { return tells_of_data() && !committed_since_request_; }

  Action to_send(bool needs_are_met) const {
    return needs_are_met ? Action::kSend : can_withdraw() ? Action::kWaitOrWithdraw : Action::kWait;
  }
  // A statement that is cancelled after it took a lock loses its replies, so that the lock can be
  // given back.
  Action after_error(bool is_cancel, bool needs_are_met) const {
    return is_cancel && can_withdraw() && step_took_lock_ && has_locks_ ? Action::kWithdraw
                                                                        : to_send(needs_are_met);
  }
  // If the session ends now, it must say that the outcome is unknown, and give no other error.
  bool has_untold_effect() const { return is_irreversible_ || step_had_effect_; }
  // An error here would be taken for the outcome of what cannot be undone.
  bool ignores_cancels() const { return just_committed_ || is_irreversible_; }

  bool has_just_committed() const { return just_committed_; }
  bool has_unreleased_commit() const { return has_unreleased_commit_; }
  bool is_withdrawn() const { return held_ == Held::kWithdrawn; }

 private:
  enum class Held : std::uint8_t {
    kFinal,         // They tell of something that failing would not undo.
    kWithdrawable,  // An error may take their place.
    kWithdrawn,     // It has, and shows nothing of what they waited for.
  };

  bool tells_of_data() const { return !only_steered_ || reveals_ == txn::Reveals::kContents; }
  bool can_withdraw() const { return held_ == Held::kWithdrawable && !is_irreversible_; }

  Held held_ = Held::kFinal;
  txn::Reveals reveals_ =
      txn::Reveals::kExistence;  // The most that any reply of the exchange tells.
  bool only_steered_ = false;
  bool committed_since_request_ = false;
  bool has_unreleased_commit_ = false;
  bool just_committed_ = false;
  bool is_irreversible_ = false;
  bool has_locks_ = false;
  bool step_took_lock_ = false;
  bool step_had_effect_ = false;
};

}  // namespace baton::sql
