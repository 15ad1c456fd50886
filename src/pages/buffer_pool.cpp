#include "pages/buffer_pool.h"

#include <chrono>
#include <cstring>

#include "io/long_wait.h"
#include "pages/changes.h"
#include "runtime/task.h"

namespace baton::pages {

using runtime::Interruptible;

BufferPool::BufferPool(Frames& frames, Evictor& evictor, LocalStore& local, ChunkPool& chunks,
                       Borrower& borrower, Room& room, Tally& tally)
    : frames_(frames),
      evictor_(evictor),
      store_(borrower.holdings()),
      chunks_(chunks),
      borrower_(borrower),
      room_(room),
      tally_(tally),
      loader_(frames, evictor, local, borrower, tally) {}

// Returns the page's frame, latched, or null if another task has brought the page in.
Frame* BufferPool::bring_in(PageId page, Contents contents, Interruptible interruptible) {
  if (contents == Contents::kStored && lacks(page)) {
    return borrower_.borrow(page, interruptible);
  }
  if (contents != Contents::kAny) {
    return loader_.load(page, interruptible);
  }
  Frame& frame = evictor_.take_frame();
  if (!frames_.insert(frame, page)) {
    frames_.give_back(frame);
    return nullptr;
  }
  evictor_.welcome(frame);
  borrower_.note_admitted(page);
  return &frame;
}

std::optional<ReadGuard> BufferPool::read_slowly(PageId page, Contents contents) {
  io::LongWait wait;
  for (runtime::Backoff backoff;;) {
    if (Frame* cached = frames_.find(page)) {
      if (const auto guard = ReadGuard::try_begin(cached, page)) {
        return guard;
      }
      backoff.pause();
      wait.check_interrupt();  // The latch's holder may be waiting for the disk.
    } else if (contents == Contents::kKept && lacks(page)) {
      return std::nullopt;
    } else if (Frame* frame = bring_in(page, contents, Interruptible::kYes)) {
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
      backoff.pause();
    } else if (contents == Contents::kKept && lacks(page)) {
      return std::nullopt;
    } else if (Frame* frame = bring_in(page, contents, Interruptible::kNo)) {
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

bool BufferPool::defer(PageId page, Lsn position, std::string_view change) {
  thread_local std::string list;
  list.clear();
  add_change(position, change, list);
  return frames_.if_absent(page, [&] { return store_.queue_if_kept(page, list); });
}

bool BufferPool::pass_over_damaged(PageId page, std::string_view list) {
  return frames_.if_absent(page, [&] { return store_.keep_missed(page, list); });
}

void BufferPool::await_room_to_defer() const {
  using namespace std::chrono_literals;
  constexpr double kNearlyFull = 0.97;
  constexpr int kMostPauses = 200;
  for (int pauses = 0; chunks_.fullness() > kNearlyFull && pauses < kMostPauses; ++pauses) {
    runtime::sleep_for(200us);
  }
}

void BufferPool::fetch(std::span<const PageId> pages) {
  io::Reads reads = loader_.start(pages, io::Need::kNow);
  wait(reads);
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
  const PageId from = io::raise(versions_start_, end);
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
