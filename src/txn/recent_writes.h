// The keys that recent commits wrote, in the log's order, for as long as anybody watches.
//
// Invariant: a Watch is given every commit that is appended after its position, or learns that some
// have been forgotten.
//
// CommitOrder's mutex guards the calls of RecentWrites. A Watch reads without it, since bytes in a
// block never change once the block's size has passed them.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <limits>
#include <memory>
#include <string_view>

#include "base/cpu.h"
#include "base/ids.h"

namespace baton::txn {

class RecentWrites {
  struct Block;

 public:
  // One transaction's place among the commits. Not thread-safe.
  class Watch {
   public:
    enum class Found { kNothing, kConflict, kForgotten };
    // Is given the packed keys of a commit, and returns whether they conflict.
    using Test = absl::FunctionRef<bool(std::string_view)>;

    Watch() = default;
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch() { end(); }

    bool is_on() const { return writes_ != nullptr; }
    // Tests the commits that have been appended since its position, up to `through`.
    Found look(Test conflicts, Lsn through = kAll) const;
    // The same, but if it finds nothing, it has passed them.
    Found pass(Test conflicts, Lsn through = kAll);
    void end();

   private:
    friend class RecentWrites;
    static constexpr Lsn kAll{std::numeric_limits<std::uint64_t>::max()};
    struct Place {
      std::shared_ptr<const Block> later_block;  // Null while it is in the watch's own.
      std::size_t offset;
    };

    Found walk(Test conflicts, Lsn through, Place& place) const;

    RecentWrites* writes_ = nullptr;
    Lsn since_{};
    std::shared_ptr<const Block> block_;  // Null if commits after `since_` are not known.
    std::size_t offset_ = 0;
  };

  // It keeps about so many bytes for the watch that is farthest behind.
  explicit RecentWrites(std::size_t most_bytes) : most_bytes_(most_bytes) {}

  // Starts the watch, or starts it again, just after `since`. The log ends at `appended`.
  void start(Watch& watch, Lsn since, Lsn appended);
  // Call with each commit's packed keys.
  void add(Lsn position, std::string_view keys) {
    if (watches_.load(std::memory_order_relaxed) != 0) {
      append(position, keys);
    } else if (blocks_.size() > 1) [[unlikely]] {
      drop_old_blocks();
    }
  }

 private:
  void append(Lsn position, std::string_view keys);
  void add_block(std::size_t least_bytes);
  void drop_old_blocks();

  std::atomic<std::size_t> watches_ = 0;  // It rises only under the mutex.
  std::deque<std::shared_ptr<Block>> blocks_;
  std::size_t bytes_ = 0;
  Lsn whole_after_{};  // While anybody watches, the blocks have every commit after this.
  const std::size_t most_bytes_;
};

}  // namespace baton::txn
