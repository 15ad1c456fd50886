// The pool's memory: frames, the table from page number to frame, and the free list. No I/O.
// Thread-safe. A frame (frame.h) is never unmade.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/spin_lock.h"
#include "io/memory.h"
#include "pages/frame.h"
#include "pages/page.h"
#include "pages/page_format.h"
#include "pages/pieces.h"

namespace baton::pages {

class Frames {
 public:
  // What one block costs, with its share of the frames, the table and the free list.
  static constexpr std::size_t kBytesEach =
      sizeof(Block) + kMostFramesInBlock * (sizeof(Frame) + 2 * sizeof(void*)) + sizeof(void*);

  // The capacity is rounded down to whole runs (pieces.h).
  explicit Frames(std::size_t capacity, const PageFormat* format = nullptr);
  Frames(const Frames&) = delete;
  Frames& operator=(const Frames&) = delete;
  ~Frames();

  const PageFormat* format() const { return shared_.format; }
  // In blocks, or whole pages.
  std::size_t capacity() const { return capacity_; }
  // Frames past this count have never been used, and take no memory.
  std::size_t used() const { return used_.load(); }
  Frame& operator[](std::size_t index) const { return frames_[index]; }

  // Writes nothing shared. It can miss a page whose bucket is changing, and the frame that it
  // returns may already hold another.
  Frame* find_quickly(PageId page) const {
    Frame* frame = bucket(page).load(std::memory_order_acquire);
    for (int hops = 0; frame != nullptr && hops < kMostQuickHops; ++hops) {
      if (frame->page() == page) [[likely]] {
        return frame;
      }
      frame = frame->next_.load(std::memory_order_acquire);
    }
    return nullptr;
  }
  // The frame that most likely holds the page, found without reading any frame.
  Frame* guess(PageId page) const { return bucket(page).load(std::memory_order_acquire); }
  // These start the loads that lead to a page's frame, the second once the first has had time.
  void prefetch_bucket(PageId page) const { __builtin_prefetch(&bucket(page)); }
  void prefetch_frame(PageId page) const { __builtin_prefetch(guess(page)); }
  // Never misses.
  Frame* find(PageId page);
  // Returns what `act` does, or false if the page has a frame. It gets none while that runs.
  template <typename Act>
  bool if_absent(PageId page, const Act& act) {
    const std::scoped_lock lock(bucket_lock(page));
    return link_to(page).load() == nullptr && act();
  }

  // Puts a taken frame in the table. Fails if the page is already in another. Only Evictor::admit()
  // and tests call it.
  bool insert(Frame& frame, PageId page);
  // Needs the latch. Takes the frame out of the table, if it is there.
  void remove(Frame& frame);

  // Returns a latched frame with a block and no page, or null. The last few are kept for the day
  // when no dirty page can be written, so that readers can go on, and do not count as free. A
  // block that will stay latched for long is *lasting*.
  enum class Take : std::uint8_t { kSpare, kLasting, kEvenLast };
  Frame* try_take_free(Take take = Take::kSpare);
  // Needs the latch, which it keeps. The frame must not be in the table.
  void give_back(Frame& frame);
  // How many blocks could be taken now.
  std::size_t free_count() const {
    return std::max(free_count_.load(std::memory_order_relaxed), kept_) - kept_;
  }
  // Then a page that enters soon pushes another out.
  bool is_nearly_full() const { return free_count() <= capacity() / 8; }
  // The blocks that could take pieces of any size, and up to so many that are in holes. It is less
  // if small pages are about to use up the frames, since each would then take a block.
  std::size_t spare_count(std::size_t most_in_holes = 0) const {
    const std::size_t in_runs = free_runs_count_.load(std::memory_order_relaxed) * blocks_in_run_;
    return std::min(
        std::max(in_runs, kept_) - kept_ + std::min(pieces_.blocks_in_holes(), most_in_holes),
        pieces_left() / (2 * kMostFramesInBlock));
  }
  // How often a clean page has become dirty.
  std::uint64_t dirtied() const { return shared_.dirtied.load(std::memory_order_relaxed); }

  // Needs the latch. Moves the frame, with its list, to new pieces with copies of these bytes, or
  // keeps its packed ones if given none. False if there is no memory.
  bool try_reshape(Frame& frame, std::string_view packed, std::string_view overlay,
                   std::size_t overlay_room, std::size_t more_list_room);
  // Needs both latches, and keeps the frame's list. The spare is given back, with the other's
  // pieces.
  void take_block_of(Frame& spare, Frame& frame);
  // Needs the latch. The frame has a block, which starts with a part.
  void mark_as_part(Frame& frame);

  // Moves pieces into holes until a run is free, if the holes are worth more than `slack` blocks.
  // Returns how many blocks it freed. Never waits.
  std::size_t close_holes(std::size_t slack);

  void note_cleared(Frame& frame) {
    frame.cleared_.store(true);
    ++cleared_;
  }
  // Whether at least so many frames have been cleared since it last said so.
  bool take_cleared_notes(std::size_t least) {
    return cleared_.load() >= least && cleared_.exchange(0) > 0;
  }

  // Leaves so much more of the pool's memory to something else, for good, but at most a quarter of
  // it in all. Returns whether that sufficed. Runs are *retired* as they come free, and only near
  // the pool's end, so that the rest keeps its huge pages.
  bool cede(std::size_t bytes);
  // In blocks, with those that pay for more frames than kBytesEach allows for.
  std::size_t ceded() const {
    const std::size_t extra =
        std::max(used(), capacity_ * kMostFramesInBlock) - capacity_ * kMostFramesInBlock;
    return ceded_.load(std::memory_order_relaxed) + extra * sizeof(Frame) / sizeof(Block);
  }

  // The first touch of memory can take milliseconds, so one background thread does it ahead of use.
  // It also empties runs that should be retired, and gives those back to the kernel.
  bool needs_warming() const {
    return warm_.load(std::memory_order_relaxed) < warm_target() ||
           has_newly_retired_.load(std::memory_order_relaxed);
  }
  void warm();

 private:
  static constexpr int kMostQuickHops = 8;

  // Both spaces are dense, so their low bits spread perfectly and keep neighbours in one line.
  std::size_t bucket_index(PageId page) const { return raw(page) & bucket_mask_; }
  std::atomic<Frame*>& bucket(PageId page) const { return buckets_[bucket_index(page)]; }
  // A packed frame has two pieces, or counts so if it is a part. So this leaves a frame for every
  // block.
  std::size_t pieces_left() const {
    const std::size_t most = 2 * (most_frames_ - capacity_);
    return most - std::min(most, pieces_.count() + parts_.load(std::memory_order_relaxed));
  }
  Pieces::Label label_for(const Frame& owner, std::size_t bytes) const {
    return {static_cast<std::uint32_t>(&owner - frames_), static_cast<std::uint32_t>(bytes)};
  }
  std::size_t run_bytes() const { return blocks_in_run_ * sizeof(Block); }
  std::size_t warm_target() const;
  void touch_next_run();
  void empty_runs_to_retire();
  void release_retired();
  template <typename Choose>
  bool try_empty(const Choose& choose);
  const char* try_move_next(Pieces::RunIndex run, const char* after);
  // These need free_lock_.
  char* take_memory(Pieces::Size size, Pieces::Label label, std::size_t blocks_to_leave);
  char* take_piece(const Frame& owner, std::size_t bytes);
  void give_back_memory(char* memory);
  void give_back_run(Pieces::RunIndex run);
  void count_free();
  std::size_t first_run_to_retire() const;
  void retire(Pieces::RunIndex run);
  SpinLock& bucket_lock(PageId page);
  std::atomic<Frame*>& link_to(PageId page);

  const std::size_t blocks_in_run_;
  const std::size_t capacity_;
  const std::size_t most_frames_;
  const std::size_t kept_;
  const std::size_t bucket_mask_;
  io::Mapping block_memory_;
  io::Mapping frame_memory_;
  io::Mapping bucket_memory_;
  Frame* const frames_;
  std::atomic<Frame*>* const buckets_;

  alignas(kCacheLineBytes) std::array<SpinLock, 1024> bucket_locks_;

  Frame::Shared shared_;
  alignas(kCacheLineBytes) std::atomic<std::size_t> warm_ = 0;  // Bytes.
  std::atomic<std::size_t> cleared_ = 0;
  std::atomic<bool> has_newly_retired_ = false;
  std::vector<bool> is_released_;  // By run. For the thread that warms.

  SpinLock free_lock_;
  // These are changed under free_lock_.
  std::vector<Pieces::RunIndex> free_runs_;
  Frame* free_frames_ = nullptr;
  std::atomic<std::size_t> used_ = 0;
  std::atomic<std::size_t> used_runs_ = 0;
  std::atomic<std::size_t> free_runs_count_ = 0;  // These two count unused runs too.
  std::atomic<std::size_t> free_count_ = 0;
  Pieces pieces_;
  std::atomic<std::size_t> parts_ = 0;
  std::atomic<std::size_t> ceded_ = 0;
  std::size_t retired_runs_ = 0;
  std::size_t tries_to_retire_ = 0;
  std::vector<Pieces::RunIndex> newly_retired_;
  std::atomic<std::size_t> end_of_runs_;  // Later ones were retired before their first use.
};

}  // namespace baton::pages
