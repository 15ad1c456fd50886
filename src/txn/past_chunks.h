// The stored form of the recent past: the log's commits and aborts, in about four bytes each.
//
// A chunk is a snapshot and the endings that follow it, so it gives the snapshot at each of them.
// Chunks lie among the counters, so they are logged, and the same on every node. They are in the
// log's order, which within one *run* is also that of time: a step of the clock, or another boot,
// starts another run.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>

#include "tree/forest.h"
#include "txn/snapshot.h"

namespace baton::txn {

// A place in the log, between two endings.
struct Moment {
  void advance(const Ending& ending);
  // What `elapsed` would be at that commit, if it came next.
  std::int64_t elapsed_at(const Ending& commit) const;

  Snapshot snapshot;
  // Microseconds up to the last commit, from any start, without the steps of the clock.
  std::int64_t elapsed = 0;
  bool follows_loss = false;  // Commits may have been given up since the last one.
};

class PastChunk {
 public:
  // An empty one. `start` is the log as of `through`.
  PastChunk(std::uint64_t run, const Moment& start, Lsn through)
      : run_(run), through_(through), start_(start), end_(start) {}

  // Whether the ending can follow without a new run.
  bool takes(const Ending& ending) const;
  void add(const Ending& ending);
  // No ending lies between the last one and there.
  void extend_to(Lsn position) { through_ = position; }

  // Gives each ending, with the moment before it.
  void replay(absl::FunctionRef<void(const Moment&, const Ending&)> visit) const;

  std::uint64_t run() const { return run_; }
  Lsn through() const { return through_; }
  const Moment& start() const { return start_; }
  const Moment& end() const { return end_; }
  bool is_empty() const { return endings_.empty(); }
  bool is_full() const;

 private:
  friend class StoredPast;

  std::string encode() const;
  static PastChunk decode(std::string_view bytes);

  std::uint64_t run_;
  Lsn through_;
  Moment start_;
  Moment end_;
  std::string endings_;
  TxnId last_id_{};
};

// For a primary, and one caller at a time. Any call may wait for a page, or throw for want of one.
// After an error or a crash, call last() before any other.
class StoredPast {
 public:
  explicit StoredPast(tree::Forest& forest) : forest_(forest) {}

  // Also removes what is left of a chunk that was being added.
  std::optional<PastChunk> last();
  // The first of that run whose last commit is after `time`, or else the first of a later run.
  std::optional<PastChunk> first_after(std::uint64_t run, std::int64_t time = 0);
  // It must come after all others.
  void add(const PastChunk& chunk);
  // Removes the chunk, with whatever is left of earlier ones.
  void remove_through(const PastChunk& chunk);

 private:
  std::optional<std::string> key_from(std::string_view from);
  std::optional<std::string> last_key();
  std::optional<PastChunk> read(std::string_view any_key);

  tree::Forest& forest_;
};

}  // namespace baton::txn
