// The page cache. Thread-safe. Pages are reachable only through guards, and a page that was never
// written, or was dropped, reads as zeros.
//
// Invariant: a page reaches the page store only when its log position is saved.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <optional>

#include "base/ids.h"
#include "log/log.h"
#include "pages/borrower.h"
#include "pages/evictor.h"
#include "pages/frames.h"
#include "pages/guards.h"
#include "pages/page.h"
#include "pages/page_store.h"
#include "pages/prefetcher.h"
#include "pages/read_gate.h"
#include "runtime/sync.h"

namespace baton::pages {

class BufferPool {
 public:
  BufferPool(Frames& frames, Evictor& evictor, PageStore& store, Borrower& borrower);

  Borrower& borrower() const { return borrower_; }

  // These wait, uninterruptibly, for the disk, for a peer if this node lacks the page, and for
  // another holder of the latch. They throw SqlError if the page is not to be had.
  ReadGuard read(PageId page) {
    if (const auto guard = ReadGuard::try_begin(frames_.find_quickly(page), page)) [[likely]] {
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

  // These start loading the page in the background, if it is absent and their queue has room. The
  // first is for replay. The second, like a fiber's own read, takes its turn at the ReadGate, and
  // asks a peer for a page that this node lacks.
  void prefetch(PageId page);
  void expect(PageId page);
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
  enum class Contents { kKept, kStored, kAny };
  struct LoadSignal {
    runtime::Mutex mutex;
    runtime::ConditionVariable loaded;
  };

  std::optional<WriteGuard> latch(PageId page, Contents contents) {
    const auto guard = ReadGuard::try_begin(frames_.find_quickly(page), page);
    if (guard && guard->frame_->try_latch(guard->version_)) [[likely]] {
      return WriteGuard(*guard->frame_);
    }
    return write_slowly(page, contents);
  }
  std::optional<ReadGuard> read_slowly(PageId page, Contents contents);
  std::optional<WriteGuard> write_slowly(PageId page, Contents contents);
  bool lacks(PageId page) const { return borrower_.holdings().lacks(page); }
  bool fill(Frame& frame, PageId page);
  Frame* bring_in(PageId page, Contents contents);
  bool admit(Frame& frame, PageId page, Contents contents);
  void load(Frame& frame, PageId page);
  void wait_for(const Frame& frame, PageId page, runtime::Backoff& backoff);
  void load_in_background(PageId page);
  void forget(PageId page);

  Frames& frames_;
  Evictor& evictor_;
  PageStore& store_;
  Borrower& borrower_;
  std::atomic<PageId> versions_start_ = kFirstVersionPage;
  std::array<LoadSignal, 64> load_signals_;
  ReadGate gate_;
  Prefetcher prefetcher_;
  Prefetcher query_prefetcher_;
};

}  // namespace baton::pages
