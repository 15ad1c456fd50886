#include "pages/buffer_pool.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "runtime/fiber.h"
#include "runtime/task.h"

namespace baton::pages {
namespace {

constexpr std::size_t kMostPrefetches = 4096;

}  // namespace

BufferPool::BufferPool(Frames& frames, Evictor& evictor, PageStore& store, Borrower& borrower)
    : frames_(frames),
      evictor_(evictor),
      store_(store),
      borrower_(borrower),
      // Pages that were fetched further ahead than this would be evicted before they were used.
      prefetcher_(std::min(frames.capacity() / 4, kMostPrefetches),
                  [this](PageId page) { load_in_background(page); }),
      query_prefetcher_(prefetcher_.capacity(), [this](PageId page) {
        if (frames_.find(page) == nullptr) {
          const ReadGate::Pass pass = gate_.enter();
          load_in_background(page);
        }
      }) {}

// Puts the page in a free frame, which stays latched. If another task got there first, or the page
// is not on this disk, the frame is free again.
bool BufferPool::admit(Frame& frame, PageId page, Contents contents) {
  if (!frames_.insert(frame, page)) {
    frames_.give_back(frame);
    return false;
  }
  Evictor::welcome(
      frame, contents == Contents::kAny ? Evictor::Origin::kCreated : Evictor::Origin::kStored);
  absl::Cleanup gives_back = [&] {
    frames_.remove(frame);
    frames_.give_back(frame);
  };
  if (contents != Contents::kAny && !fill(frame, page)) {
    return false;
  }
  std::move(gives_back).Cancel();
  borrower_.note_admitted(page);
  return true;
}

// Returns false if this node lacks the page. It can come to at any moment, even during the read.
bool BufferPool::fill(Frame& frame, PageId page) {
  try {
    if (lacks(page)) {
      return false;
    }
    if (store_.has(page)) {
      load(frame, page);
    } else {
      std::memset(frame.bytes.data(), 0, kPageBytes);
    }
  } catch (const SqlError& error) {
    if (!borrower_.take_over(page, error)) {
      throw;
    }
    return false;
  }
  return !lacks(page);
}

void BufferPool::load(Frame& frame, PageId page) {
  frame.loading.store(true);
  const absl::Cleanup wake_waiters = [&] {
    LoadSignal& signal = load_signals_[raw(page) % load_signals_.size()];
    const std::scoped_lock lock(signal.mutex);
    frame.loading.store(false);
    signal.loaded.notify_all();
  };
  runtime::run_blocking([&] {
    const Deadline start = Clock::now();
    store_.read(page, frame.bytes.data());
    gate_.observe(Clock::now() - start);
  });
}

// For a latched frame. A change is over in a moment, but a read is worth sleeping through.
void BufferPool::wait_for(const Frame& frame, PageId page, runtime::Backoff& backoff) {
  if (!frame.loading.load()) {
    backoff.pause();
    return;
  }
  LoadSignal& signal = load_signals_[raw(page) % load_signals_.size()];
  std::unique_lock lock(signal.mutex);
  while (frame.loading.load() && frame.page.load() == page) {
    signal.loaded.wait_until(lock, kNever);
  }
}

// Returns the page's frame, latched, or null if another task has brought the page in.
//
// The gate comes before the frame. Replay would otherwise wait for a page that is only in the
// queue.
Frame* BufferPool::bring_in(PageId page, Contents contents) {
  if (contents == Contents::kStored && lacks(page)) {
    return borrower_.borrow(page);
  }
  const bool is_query = contents == Contents::kStored && runtime::Fiber::running() != nullptr;
  const ReadGate::Pass pass = is_query ? gate_.enter() : nullptr;
  if (frames_.find_quickly(page) != nullptr) {
    return nullptr;
  }
  Frame& frame = evictor_.take_frame();
  return admit(frame, page, contents) ? &frame : nullptr;
}

std::optional<ReadGuard> BufferPool::read_slowly(PageId page, Contents contents) {
  for (runtime::Backoff backoff;;) {
    if (Frame* cached = frames_.find(page)) {
      if (const auto guard = ReadGuard::try_begin(cached, page)) {
        return guard;
      }
      wait_for(*cached, page, backoff);
    } else if (contents == Contents::kKept && lacks(page)) {
      return std::nullopt;
    } else if (Frame* frame = bring_in(page, contents)) {
      const std::uint64_t version = frame->version.load() + 1;
      frame->unlatch();
      return ReadGuard(*frame, page, version);
    }
  }
}

std::optional<WriteGuard> BufferPool::write_slowly(PageId page, Contents contents) {
  for (runtime::Backoff backoff;;) {
    if (Frame* cached = frames_.find(page)) {
      const auto guard = ReadGuard::try_begin(cached, page);
      if (guard && cached->try_latch(guard->version_)) {
        return WriteGuard(*cached);
      }
      wait_for(*cached, page, backoff);
    } else if (contents == Contents::kKept && lacks(page)) {
      return std::nullopt;
    } else if (Frame* frame = bring_in(page, contents)) {
      return WriteGuard(*frame);
    }
  }
}

WriteGuard BufferPool::create(PageId page) {
  borrower_.pace();
  WriteGuard guard = *write_slowly(page, Contents::kAny);
  std::memset(guard.data(), 0, kPageBytes);
  return guard;
}

void BufferPool::clear(WriteGuard& page) {
  std::memset(page.data() + kPageHeaderBytes, 0, kPageBytes - kPageHeaderBytes);
  frames_.note_cleared(*page.frame_);
}

void BufferPool::expect(PageId page) {
  if (frames_.find_quickly(page) != nullptr) {
    return;
  }
  if (lacks(page)) {
    borrower_.expect(page);
  } else if (store_.has(page)) {
    query_prefetcher_.add(page);
  }
}

void BufferPool::prefetch(PageId page) {
  if (frames_.find_quickly(page) == nullptr && !lacks(page) && store_.has(page)) {
    prefetcher_.add(page);
  }
}

void BufferPool::load_in_background(PageId page) {
  Frame* frame = frames_.find(page) == nullptr ? evictor_.try_take_frame() : nullptr;
  try {
    if (frame != nullptr && admit(*frame, page, Contents::kStored)) {
      frame->unlatch();
    }
  } catch (const SqlError& error) {
    // Whoever needs the page will read it again, and get the error.
    spdlog::warn("prefetch failed: {}", error.message);
  }
}

void BufferPool::forget(PageId page) {
  runtime::Backoff backoff;
  for (Frame* frame = nullptr; (frame = frames_.find(page)) != nullptr; backoff.pause()) {
    const auto guard = ReadGuard::try_begin(frame, page);
    if (guard && frame->try_latch(guard->version_)) {
      frames_.remove(*frame);
      frame->unlatch();
      evictor_.try_free(*frame);  // If a write has claimed it, the clock frees it later.
      return;
    }
  }
}

void BufferPool::drop_versions_before(PageId end) {
  const PageId from = log::raise(versions_start_, end);
  if (from >= end) {
    return;
  }
  store_.drop_versions_before(end);
  if (raw(end) - raw(from) <= frames_.used()) {
    for (PageId page = from; page < end; page = successor(page)) {
      forget(page);
    }
    return;
  }
  for (std::size_t index = 0; index < frames_.used(); ++index) {
    if (const PageId page = frames_[index].page.load(); page >= from && page < end) {
      forget(page);
    }
  }
}

}  // namespace baton::pages
