// Runs a serializable writer's statement again on a later snapshot, in place of its 40001.
//
// Invariant: the client has been told nothing of an attempt that is given up, and all that the
// attempt did is undone, but for the gaps that it leaves in sequences.
#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "base/error.h"
#include "catalog/session.h"

namespace baton::sql {

class Environment;
class Portal;

class StatementRetry {
 public:
  explicit StatementRetry(Environment& env) : env_(env) {}

  // Call as the client's statement starts, and as each later attempt does.
  void begin(const Portal& portal);
  // The client has been told of the statement's columns, which no attempt changes.
  void note_description() { ++effects_; }
  // Call before rows or a tag are given to the client. Throws 40001 if they may be of no one state,
  // or if the transaction could not commit and another attempt may mend that.
  void check(const Portal& portal) const;
  // Call before the client is given an error. Throws 40001 if that may rest on no one state.
  void check(const SqlError& error) const;
  // For an attempt that has failed. Returns whether the portal is ready for another.
  bool prepare(Portal& portal, const SqlError& error);
  void end();

 private:
  bool is_possible(const Portal& portal) const;

  Environment& env_;
  const Portal* portal_ = nullptr;  // Null unless its statement may be run again.
  std::uint64_t effects_ = 0;       // HeldReplies::effects(), while the attempt has had none.
  std::optional<catalog::Session::DrawnValues> drawn_;  // Before the attempt.
  int retries_ = 0;
  bool is_retrying_ = false;  // Between prepare() and begin().
  Deadline last_retry_{};
};

}  // namespace baton::sql
