// Lets a replica's snapshot have every commit that was acknowledged before a statement began.
// Thread-safe. models/fresh_read.pml has the protocol.
//
// The replica asks the primary how far its log is saved, and waits until it has replayed that. All
// who wait share one question, but only one that is put after they came. The primary answers only
// once a voter has confirmed it since the question came, so a deposed one never does.
#pragma once

#include <atomic>
#include <cstdint>
#include <limits>
#include <optional>

#include "base/clock.h"
#include "base/ids.h"
#include "base/release.h"
#include "runtime/sync.h"

namespace baton::txn {

class Store;

class FreshReads {
 public:
  explicit FreshReads(Store& store) : store_(store) {}

  // Returns once a new snapshot has every commit that was acknowledged before this call, or this
  // node is the primary, whose replies are confirmed. Interruptible. Throws 55000 at the deadline.
  void await(Deadline deadline);

  // ---- For the one thread that asks the primary ----

  enum class Round : std::uint64_t {};
  // Begins one once a session waits for one that has no answer. Nothing at the deadline.
  std::optional<Round> begin_round(Deadline deadline);
  // From now on begin_round() never waits. For when the store closes.
  void release_asker() { wanted_.advance(std::numeric_limits<std::uint64_t>::max()); }
  // With what tell() gave for a question that was sent after the round began.
  void answer(Round round, Lsn number);

  // ---- On the primary ----

  // The saved position, as clients number it. Nothing unless a voter confirms it in time.
  std::optional<Lsn> tell(Deadline deadline);

 private:
  Store& store_;
  std::atomic<std::uint64_t> begun_ = 0;
  runtime::Watermark wanted_;
  std::atomic<Lsn> number_{};  // Of the last round that was answered, or the next.
  runtime::Watermark answered_;
};

// Waits, interruptibly, until new snapshots see the position that clients know by that number.
// Returns whether they did in time.
bool await_numbered(Store& store, Lsn number, Deadline deadline);

}  // namespace baton::txn
