// The page cache. Thread-safe. Pages are reachable only through guards, and a page that was never
// written, or was dropped, reads as zeros.
//
// Invariant: a page, or a change to one, reaches the page store only when its log position is
// saved.
#pragma once

#include <atomic>
#include <cstddef>
#include <optional>
#include <span>
#include <string_view>

#include "base/ids.h"
#include "io/batch.h"
#include "pages/borrower.h"
#include "pages/chunk_pool.h"
#include "pages/evictor.h"
#include "pages/frames.h"
#include "pages/guards.h"
#include "pages/loader.h"
#include "pages/page.h"
#include "pages/room.h"

namespace baton::pages {

class BufferPool {
 public:
  BufferPool(Frames& frames, Evictor& evictor, LocalStore& local, ChunkPool& chunks,
             Borrower& borrower, Room& room, Tally& tally);

  Borrower& borrower() const { return borrower_; }
  Room& room() const { return room_; }
  std::size_t capacity() const { return frames_.capacity(); }

  // These wait for the disk, for a peer if this node lacks the page, and for another holder of the
  // latch. They throw SqlError if the page is not to be had. Only a read can be interrupted, and
  // only once it has waited unusually long.
  ReadGuard read(PageId page) {
    if (const auto guard = ReadGuard::try_begin(frames_.find_quickly(page), page)) [[likely]] {
      tally_.note_hit();
      return *guard;
    }
    return *read_slowly(page, Contents::kStored);
  }
  WriteGuard write(PageId page) { return *latch(page, Contents::kStored); }
  // The same, but they give nothing where those would ask a peer.
  std::optional<ReadGuard> read_if_kept(PageId page) { return read_slowly(page, Contents::kKept); }
  std::optional<WriteGuard> write_if_kept(PageId page) { return latch(page, Contents::kKept); }
  // For a page whose old contents do not matter: zero-filled, and never read from disk.
  WriteGuard create(PageId page);

  // Zeroes a page that is no longer used, so that its disk space is soon given back.
  void clear(WriteGuard& page);

  // Queues a saved change for a page that is not in the pool, without reading it. Returns false if
  // the page is in the pool after all, or there is no room, and then the caller applies the change.
  bool defer(PageId page, Lsn position, std::string_view change);
  // For replay on a node with no peers, after a failed read. The list (changes.h) waits beside the
  // page, as with Holdings::keep_missed(). Returns false if the caller should read it again.
  bool pass_over_damaged(PageId page, std::string_view list);
  // Gives merging a moment to catch up, if queues are nearly out of room. Hold no latch.
  void await_room_to_defer() const;

  // These never wait for the disk. A page that stays latched for more than a moment gives no guard.
  bool is_cached(PageId page) const { return frames_.find_quickly(page) != nullptr; }
  std::optional<ReadGuard> read_if_cached(PageId page) {
    constexpr int kTries = 64;
    Frame* frame = frames_.find_quickly(page);
    for (int tries = 0; frame != nullptr && tries < kTries; ++tries, relax_cpu()) {
      if (const auto guard = ReadGuard::try_begin(frame, page)) [[likely]] {
        return guard;
      }
    }
    return std::nullopt;
  }

  // Brings many pages in at once, as far as that is easily done: read() must still follow. Peers
  // are asked for those that this node lacks, but not waited for. Interruptible as read() is.
  void fetch(std::span<const PageId> pages);
  // The same in two steps, for a reader that has other work meanwhile. Both are for one thread.
  io::Reads start_fetching(std::span<const PageId> pages) {
    return loader_.start(pages, io::Need::kSoon);
  }
  void wait(io::Reads& reads) { loader_.wait(reads, runtime::Interruptible::kYes); }
  // Pages that readers have fetched and not yet reached. Too many would push each other out.
  std::atomic<std::size_t>& pages_ahead() { return pages_ahead_; }

  // These give addresses for prefetching into the CPU's cache, and for nothing else. The guess
  // waits for no frame's memory, and starts fetching the latch.
  const char* guess_address(PageId page) const {
    const Frame* frame = frames_.guess(page);
    __builtin_prefetch(frame);
    return frame != nullptr ? frame->bytes.data() : nullptr;
  }
  const char* address_if_cached(PageId page) const {
    const Frame* frame = frames_.find_quickly(page);
    return frame != nullptr ? frame->bytes.data() : nullptr;
  }

  // Forgets version pages before `end`, without writing them, and frees their disk space. The log
  // record that allows it must be saved.
  void drop_versions_before(PageId end);

 private:
  enum class Contents { kKept, kStored, kAny };

  std::optional<WriteGuard> latch(PageId page, Contents contents) {
    const auto guard = ReadGuard::try_begin(frames_.find_quickly(page), page);
    if (guard && guard->frame_->try_latch(guard->version_)) [[likely]] {
      return WriteGuard(*guard->frame_);
    }
    return write_slowly(page, contents);
  }
  std::optional<ReadGuard> read_slowly(PageId page, Contents contents);
  std::optional<WriteGuard> write_slowly(PageId page, Contents contents);
  bool lacks(PageId page) const { return store_.lacks(page); }
  Frame* bring_in(PageId page, Contents contents, runtime::Interruptible interruptible);
  void forget(PageId page);

  Frames& frames_;
  Evictor& evictor_;
  Holdings& store_;
  ChunkPool& chunks_;
  Borrower& borrower_;
  Room& room_;
  Tally& tally_;
  Loader loader_;
  std::atomic<PageId> versions_start_ = kFirstVersionPage;
  alignas(kCacheLineBytes) std::atomic<std::size_t> pages_ahead_ = 0;
};

}  // namespace baton::pages
