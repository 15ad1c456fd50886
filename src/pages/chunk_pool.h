// The memory of a node's queued changes, in small chunks. Thread-safe.
//
// It is borrowed from the buffer pool a frame at a time, so queues count against the node's memory,
// and a node that queues nothing has all of it for pages.
//
// A start may take more than the limit: for the queues that it finds, and for recovery, whose cache
// is empty and which should read no page. Those *extra* chunks are handed out last, so that they
// can be emptied and given back.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <vector>

#include "base/spin_lock.h"
#include "io/background.h"
#include "pages/frames.h"

namespace baton::pages {

enum class ChunkId : std::uint32_t { kNone = 0 };

struct Chunk {
  ChunkId older;
  std::array<char, 2 * kCacheLineBytes - sizeof(ChunkId)> bytes;
};

class ChunkPool {
 public:
  // With no frames, as for a folder that is being filled, every chunk has to be forced.
  explicit ChunkPool(Frames* frames);

  Chunk& operator[](ChunkId id) const {
    const std::uint32_t index = raw(id) - 1;
    return slabs_[index / kChunksInSlab][index % kChunksInSlab];
  }

  // Puts `count` chunks in front of `newest`, all or none. Never waits. Queues that were stored are
  // forced in, so whoever loads them must mind most_loaded_bytes().
  enum class Force : bool { kNo, kYes };
  bool grow(ChunkId& newest, std::size_t count, Force force);
  // Forces in a chain of kChunksInSlab. Threads that load queues do not wait for each other here.
  static constexpr std::uint32_t kChunksInSlab = kPageBytes / sizeof(Chunk);
  ChunkId take_slab();
  // Frees so many, from `newest` on.
  void free(ChunkId& newest, std::size_t count);

  // Sets the limit, between a sixteenth and a half of the pool. The more pages share the queues,
  // the more often each is written, and the less the cache is worth. In recovery it is the half,
  // and afterwards it falls no faster than merging frees chunks.
  enum class Recovering : bool { kNo, kYes };
  void fit_to(std::uint64_t stored_pages, Recovering recovering = Recovering::kNo);
  // Leaves so many blocks of that half to filters (key_filters.h). Call it before fit_to().
  void leave_to_filters(std::size_t blocks) {
    left_to_filters_ = std::min(blocks, most_slabs_ / 2);
  }
  // Each page's share of that limit, or zero if there were none.
  std::size_t bytes_for_a_page() const { return bytes_for_a_page_.load(std::memory_order_relaxed); }
  // Whether that is less than the pages could make good use of.
  bool is_short_of_memory() const;
  std::size_t limit_bytes() const;
  std::size_t used_bytes() const { return used_.load(std::memory_order_relaxed) * sizeof(Chunk); }
  // Enough for whatever a node with this much memory has stored. Endless with no frames.
  std::size_t most_loaded_bytes() const;
  // The share of the limit that is in use.
  double fullness() const;
  // Whether there are many extra chunks, and the others have room for all that is in use.
  bool wants_extra_chunks_back() const;
  // Gives the frames back if no chunk is in use, or else the extra ones if none of those is.
  void shrink();

  // Rung when the first chunk is taken, and whenever one is while merging is due.
  io::Doorbell doorbell;
  static constexpr double kMergingDue = 0.93;

 private:
  using Slab = std::array<Chunk, kChunksInSlab>;

  // In the frame, or without one on the heap. Returns its number.
  std::size_t add_slab(Frame* frame) REQUIRES_LOCK(lock_);
  ChunkId link_slab(std::size_t slab, ChunkId older) const;
  // Takes the first chunk off a chain.
  void move_to_free_list(ChunkId& first) REQUIRES_LOCK(lock_);
  std::size_t count_slabs() const REQUIRES_SHARED_LOCK(lock_) {
    return borrowed_.size() + forced_.size();
  }

  alignas(kCacheLineBytes) Frames* const frames_;
  const std::size_t most_slabs_;
  std::atomic<std::size_t> allowed_slabs_;
  std::atomic<std::size_t> left_to_filters_ = 0;
  std::atomic<std::size_t> bytes_for_a_page_ = 0;
  const io::Mapping slab_memory_;
  Chunk** const slabs_;  // An entry is set before any of its chunks is handed out.

  alignas(kCacheLineBytes) mutable SpinLock lock_;
  std::deque<Frame*> borrowed_ GUARDED_BY_LOCK(lock_);
  std::deque<Slab> forced_ GUARDED_BY_LOCK(lock_);
  ChunkId free_ GUARDED_BY_LOCK(lock_) = ChunkId::kNone;
  ChunkId free_extra_ GUARDED_BY_LOCK(lock_) = ChunkId::kNone;
  std::size_t used_extra_ GUARDED_BY_LOCK(lock_) = 0;
  static constexpr std::size_t kNoExtraSlabs = SIZE_MAX;  // Until the limit is first set.
  std::size_t first_extra_slab_ GUARDED_BY_LOCK(lock_) = kNoExtraSlabs;
  std::atomic<std::size_t> used_ = 0;
};

}  // namespace baton::pages
