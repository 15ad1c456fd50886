// The primary's record of the last StoreOptions::history, which gives the snapshot of any moment in
// it. Thread-safe.
//
// It reads commits from the saved log, so they pay nothing for it, and a new primary goes on from
// the last chunk that is stored. It holds the floor at the first, as a replica's lease would.
//
// Invariant: what it holds is a function of the log alone. Where that was gone before it was read,
// it has a gap, in which it gives nothing.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "log/log.h"
#include "runtime/sync.h"
#include "txn/past_chunks.h"

namespace baton::txn {

struct Core;

class RecentPast {
 public:
  // Make it before the floor can rise. `snapshot` is the log as of `position`.
  RecentPast(Core& core, const Snapshot& snapshot, Lsn position);

  // Records the commits that have been saved, and lets go of what has grown too old. Returns how
  // long to pause before the next call.
  Duration step();

  // As of the last commit by then, in microseconds since 1970. It logs a commit, so that none can
  // follow with an earlier time. Gives nothing if that is not saved by the deadline. Throws 55000
  // if the time is not in the record, or names no one moment, and 22023 if it is yet to come.
  std::optional<Snapshot> snapshot_at(std::int64_t time, Deadline deadline);

 private:
  struct Recording {
    PastChunk tail;  // Not stored yet.
    std::unique_ptr<log::Reader> reader;
    Lsn stored_through;
    Deadline store_by;
  };

  bool forget_some() REQUIRES_LOCK(mutex_);
  void catch_up() REQUIRES_LOCK(mutex_);
  void show_clock() REQUIRES_LOCK(mutex_);
  void resume() REQUIRES_LOCK(mutex_);
  void add(const Ending& ending) REQUIRES_LOCK(mutex_);
  void store_tail() REQUIRES_LOCK(mutex_);
  bool trim_some() REQUIRES_LOCK(mutex_);
  Snapshot look_up(std::int64_t time) REQUIRES_LOCK(mutex_);

  Core& core_;
  const std::int64_t length_;  // In microseconds.
  runtime::Mutex mutex_;
  Lsn last_shown_ GUARDED_BY_LOCK(mutex_){};
  StoredPast stored_ GUARDED_BY_LOCK(mutex_);
  std::optional<PastChunk> at_promotion_ GUARDED_BY_LOCK(mutex_);
  std::optional<log::Hold> unstored_log_ GUARDED_BY_LOCK(mutex_);
  std::optional<Recording> recording_ GUARDED_BY_LOCK(mutex_);  // None after an error.
};

}  // namespace baton::txn
