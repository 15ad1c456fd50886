// Copies of dirty pages on their way to the store. Used by one thread.
//
// A hot page always holds unsaved changes, so it is the copy that waits for the log while the page
// goes on changing. Each frame stays claimed until its copy is written, which keeps the page from
// being evicted and read back stale, and keeps two copies of it from passing each other.
//
// A page with only a few changes, all saved, needs no copy. They go to the store's queue at once.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "base/ids.h"
#include "log/log.h"
#include "pages/frames.h"
#include "pages/page_store.h"

namespace baton::pages {

inline constexpr Lsn kAnyPosition{~std::uint64_t{0}};
// How long a background thread pauses after a write for which there was no room.
inline constexpr Duration kPauseWithoutRoom = std::chrono::milliseconds(100);

class WriteBatch {
 public:
  WriteBatch(PageStore& store, const log::Log& log, std::size_t capacity);
  WriteBatch(const WriteBatch&) = delete;
  WriteBatch& operator=(const WriteBatch&) = delete;
  // Pages that were not written are dirty again.
  ~WriteBatch() { give_up(); }

  enum class Outcome {
    kAdded,
    kClean,   // Perhaps only now.
    kBusy,    // Latched or claimed by another.
    kTooNew,  // Changed after `limit`.
  };
  // Never waits, because the latch's holder may be waiting for a frame that this batch has claimed.
  Outcome add(Frame& frame, Lsn limit);
  // The same, but a page whose whole run (shards.h) is dirty and no longer changing takes that
  // along, so that they lie together. A load leaves such runs all over the pool.
  Outcome add_with_run(Frames& frames, Frame& frame, Lsn limit);

  std::span<Frame* const> frames() const { return frames_; }
  // Then nothing may be added. The last run may have taken it past its capacity.
  bool is_full() const { return frames_.size() >= capacity_; }
  // The position that must be saved before write().
  Lsn newest() const { return newest_; }

  // Empties the batch. It never waits for room: without that it returns false, and the pages are
  // dirty again. Any other failure stops the node.
  bool write();
  // How often it has returned false.
  std::uint64_t refusals() const { return refusals_; }
  std::uint64_t pages_written() const { return pages_written_; }

 private:
  void give_up();
  Outcome add_regardless(Frame& frame, Lsn limit);
  Outcome queue_changes(Frame& frame, Lsn limit);
  Outcome copy_claimed(Frame& frame, Lsn limit, char* copy);

  PageStore& store_;
  const log::Log& log_;
  const std::size_t capacity_;
  std::unique_ptr<char[]> copies_;
  std::vector<Frame*> frames_;
  std::vector<PageImage> images_;
  Lsn newest_{};
  std::uint64_t refusals_ = 0;
  Deadline last_refusal_{};
  std::uint64_t pages_written_ = 0;
};

}  // namespace baton::pages
