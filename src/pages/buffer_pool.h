// The page cache. Thread-safe. Pages are reachable only through guards, and a page that was never
// written, or was dropped, reads as zeros.
//
// Invariant: a page reaches the page store only when its log position is saved.
#pragma once

#include <atomic>
#include <cstddef>
#include <optional>

#include "base/ids.h"
#include "log/log.h"
#include "pages/evictor.h"
#include "pages/frames.h"
#include "pages/guards.h"
#include "pages/page.h"
#include "pages/page_store.h"
#include "pages/prefetcher.h"

namespace baton::pages {

class BufferPool {
 public:
  BufferPool(Frames& frames, Evictor& evictor, PageStore& store);

  // These wait, uninterruptibly, for the disk and for another holder of the latch. They throw
  // SqlError if the page is damaged or cannot be read.
  ReadGuard read(PageId page) {
    if (const auto guard = ReadGuard::try_begin(frames_.find_quickly(page), page)) [[likely]] {
      return *guard;
    }
    return read_slowly(page);
  }
  WriteGuard write(PageId page) {
    const auto guard = ReadGuard::try_begin(frames_.find_quickly(page), page);
    if (guard && guard->frame_->try_latch(guard->version_)) [[likely]] {
      return WriteGuard(*guard->frame_);
    }
    return write_slowly(page, Contents::kStored);
  }
  // For a page whose old contents do not matter: zero-filled, and never read from disk.
  WriteGuard create(PageId page);

  // Never waits for the disk. Empty too if the page stays latched for more than a moment.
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

  // Starts loading the page in the background, if it is absent and the queue has room.
  void prefetch(PageId page);
  // How many pages may usefully be on their way at once.
  std::size_t prefetch_depth() const { return prefetcher_.capacity(); }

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
  enum class Contents : bool { kStored, kAny };

  ReadGuard read_slowly(PageId page);
  WriteGuard write_slowly(PageId page, Contents contents);
  bool admit(Frame& frame, PageId page, Contents contents);
  void load_in_background(PageId page);
  void forget(PageId page);

  Frames& frames_;
  Evictor& evictor_;
  PageStore& store_;
  std::atomic<PageId> versions_start_ = kFirstVersionPage;
  Prefetcher prefetcher_;
};

}  // namespace baton::pages
