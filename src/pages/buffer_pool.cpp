#include "pages/buffer_pool.h"

#include <chrono>
#include <cstring>

#include "base/check.h"
#include "io/long_wait.h"
#include "pages/changes.h"
#include "runtime/task.h"

namespace baton::pages {

using runtime::Interruptible;

constexpr double kQueuesNearlyFull = 0.97;

namespace {

// Paces the tries for a latch, and names the wait unless a moment's spinning ends it.
class LatchWait {
 public:
  void pause() {
    static constexpr runtime::WaitEvent kLatch{"LWLock", "BufferContent"};
    constexpr int kUnnamedPauses = 32;
    if (!waiting_ && ++pauses_ > kUnnamedPauses) {
      waiting_.emplace(kLatch);
    }
    backoff_.pause();
  }
  // Call before whatever may be a wait of another kind.
  void end() { waiting_.reset(); }

 private:
  runtime::Backoff backoff_;
  int pauses_ = 0;
  std::optional<runtime::Waiting> waiting_;
};

}  // namespace

BufferPool::BufferPool(Frames& frames, Evictor& evictor, LocalStore& local, ChunkPool& chunks,
                       Borrower& borrower, Room& room, Tally& tally)
    : frames_(frames),
      evictor_(evictor),
      forms_(evictor.forms()),
      always_packs_(forms_.packing() == Packing::kAlways),
      store_(borrower.holdings()),
      local_(local),
      chunks_(chunks),
      borrower_(borrower),
      room_(room),
      tally_(tally),
      loader_(frames, evictor, local, borrower, tally) {}

// Returns the page's frame, latched, or null if another task has brought the page in.
Frame* BufferPool::bring_in(const Sought& sought, Contents contents, Form form,
                            Interruptible interruptible) {
  const PageId page = sought.page;
  if (contents == Contents::kStored && lacks(page)) {
    return borrower_.borrow(sought, form, interruptible);
  }
  if (contents != Contents::kAny) {
    return loader_.load(page, form, interruptible);
  }
  Frame& frame = evictor_.take_frame();
  if (!evictor_.admit(frame, page)) {
    return nullptr;
  }
  borrower_.note_admitted(page);
  return &frame;
}

// Returns the frame, latched, or null if the page has changed. Memory is waited for with no latch.
// A page that is only used often stays packed if none is free.
Frame* BufferPool::latch_in_form(const ReadGuard& page, Form form, Interruptible interruptible,
                                 Contents contents) {
  Frame* spare = !page.is_packed()      ? nullptr
                 : form == Form::kWhole ? &evictor_.take_frame(interruptible)
                                        : evictor_.try_take_frame();
  Frame& frame = *page.frame_;
  if (!frame.try_latch(page.version_)) {
    if (spare != nullptr) {
      frames_.give_back(*spare);
    }
    return nullptr;
  }
  if (spare != nullptr && contents == Contents::kAny) {
    frames_.take_block_of(*spare, frame);
  } else if (spare != nullptr) {
    forms_.unpack(frame, *spare);
  } else if (!page.is_packed()) {
    forms_.try_pack(frame);
  } else {
    frame.usage().forget_form();
  }
  return &frame;
}

std::optional<ReadGuard> BufferPool::read_slowly(Sought sought, Contents contents, Form form) {
  const PageId page = sought.page;
  io::LongWait wait;
  for (LatchWait latch_wait;;) {
    Frame* frame = nullptr;
    if (Frame* cached = frames_.find(page)) {
      const auto guard = ReadGuard::try_begin(cached, page);
      if (guard && suits(*guard, form, sought.key)) {
        return guard;
      }
      if (guard && guard->is_part() && contents == Contents::kKept) {
        return std::nullopt;
      }
      if (guard) {
        latch_wait.end();
      }
      frame = !guard             ? nullptr
              : guard->is_part() ? borrower_.borrow(sought, form, Interruptible::kYes)
                                 : latch_in_form(*guard, form, Interruptible::kYes);
      if (frame == nullptr) {
        latch_wait.pause();
        wait.check_interrupt();  // The latch's holder may be waiting for the disk.
      }
    } else if (contents == Contents::kKept && lacks(page)) {
      return std::nullopt;
    } else {
      latch_wait.end();
      frame = bring_in(sought, contents, form, Interruptible::kYes);
    }
    if (frame != nullptr) {
      const ReadGuard guard(*frame, page, frame->version() + 1);
      frame->unlatch();
      if (guard.is_part() ? suits(guard, form, sought.key)
                          : form != Form::kWhole || !guard.is_packed()) {
        return guard;
      }
    }
  }
}

std::optional<WriteGuard> BufferPool::write_slowly(PageId page, Contents contents, Form form) {
  for (LatchWait latch_wait;;) {
    Frame* frame = nullptr;
    if (Frame* cached = frames_.find(page)) {
      const auto guard = ReadGuard::try_begin(cached, page);
      if (guard) {
        latch_wait.end();
      }
      if (guard && guard->is_part()) {
        if (contents == Contents::kKept) {
          return std::nullopt;
        }
        frame = contents == Contents::kAny
                    ? latch_in_form(*guard, Form::kWhole, Interruptible::kNo, contents)
                    : borrower_.borrow({page}, form, Interruptible::kNo);
      } else if (guard) {
        frame = !suits(*guard, form) ? latch_in_form(*guard, form, Interruptible::kNo, contents)
                : cached->try_latch(guard->version_) ? cached
                                                     : nullptr;
      }
      if (frame == nullptr) {
        latch_wait.pause();
      }
    } else if (contents == Contents::kKept && lacks(page)) {
      return std::nullopt;
    } else {
      latch_wait.end();
      frame = bring_in({page}, contents, form, Interruptible::kNo);
    }
    if (frame != nullptr && frame->is_part()) {
      frame->unlatch();
    } else if (frame != nullptr) {
      WriteGuard guard(*frame);
      if (form == Form::kWhole) {
        unpack(guard);
      }
      return guard;
    }
  }
}

void BufferPool::unpack(WriteGuard& page) {
  if (page.is_packed()) {
    CHECK(!page.frame_->is_part(), "a part of page {} is taken for all of it", raw(page.id()));
    forms_.unpack(*page.frame_, evictor_.take_frame());
  }
}

bool BufferPool::would_pack_for_lending(const ReadGuard& page) {
  return !page.is_packed() || Forms::has_large_overlay(*page.frame_);
}

bool BufferPool::pack_for_lending(const ReadGuard& page) {
  Frame& frame = *page.frame_;
  if (!would_pack_for_lending(page) || forms_.packing() != Packing::kOnLoad ||
      !frame.try_latch(page.version_)) {
    return false;
  }
  const bool is_packed = forms_.try_pack(frame);
  is_packed ? frame.unlatch() : frame.unlatch_unchanged();
  return is_packed;
}

void BufferPool::make_room(WriteGuard& page, std::size_t overlay_bytes,
                           std::size_t more_listed_bytes) {
  if (!forms_.try_make_room(*page.frame_, overlay_bytes, more_listed_bytes)) {
    page.frame_->is_part() ? forms_.move_part_to_block(*page.frame_, evictor_.take_frame())
                           : unpack(page);
  }
}

WriteGuard BufferPool::create(PageId page) {
  WriteGuard guard = *write_slowly(page, Contents::kAny, Form::kWhole);
  std::memset(guard.data(), 0, kPageBytes);
  return guard;
}

std::optional<WriteGuard> BufferPool::try_write_scratch(PageId page) {
  if (Frame* cached = frames_.find_quickly(page)) {
    const auto guard = ReadGuard::try_begin(cached, page);
    return guard ? guard->try_upgrade() : std::nullopt;
  }
  Frame* frame = evictor_.is_down_to_last_frames() ? nullptr : evictor_.try_take_frame();
  if (frame == nullptr || !evictor_.admit(*frame, page)) {
    return std::nullopt;
  }
  std::memset(frame->data(), 0, kPageBytes);
  return WriteGuard(*frame);
}

// This is no use of the page, and so does not keep it in the pool.
std::optional<WriteGuard> BufferPool::write_if_cached(PageId page) {
  for (LatchWait latch_wait; Frame* frame = frames_.find(page); latch_wait.pause()) {
    const std::uint64_t version = frame->version();
    if (frame->page() == page && frame->try_latch(version)) {
      return WriteGuard(*frame);
    }
  }
  return std::nullopt;
}

void BufferPool::clear(WriteGuard& page) {
  std::memset(page.data() + kPageHeaderBytes, 0, kPageBytes - kPageHeaderBytes);
  frames_.note_cleared(*page.frame_);
}

bool BufferPool::defer(PageId page, Lsn position, std::string_view change) {
  thread_local std::string list;
  list.clear();
  add_change(position, change, list);
  return frames_.if_absent(page, [&] {
    evictor_.absent_space().set(page, 0);
    filters().note_change(page, position, change);
    return store_.queue_if_kept(page, list);
  });
}

AbsentSpace::Reservation BufferPool::reserve_unread(PageId page, std::size_t bytes, Lsn saved) {
  AbsentSpace::Reservation reservation;
  frames_.if_absent(page, [&] {
    if (chunks_.fullness() < kQueuesNearlyFull && room_if_absent(page) >= bytes && !lacks(page) &&
        local_.can_hold_unsaved(page, saved)) {
      reservation = evictor_.absent_space().reserve(page, bytes);
    }
    return true;
  });
  return reservation;
}

void BufferPool::change_unread(PageId page, AbsentSpace::Reservation reservation, Lsn position,
                               std::string_view change) {
  std::string list;
  add_change(position, change, list);
  store_.note_change(page, position);  // If it is found damaged, a peer's copy must have this.
  local_.hold_unsaved(page, std::move(list));
  filters().note_own_insert(page, position, change);
  reservation.reset();
  ++tally_.unread_changes;
}

bool BufferPool::pass_over_damaged(PageId page, std::string_view list) {
  return frames_.if_absent(page, [&] { return store_.keep_missed(page, list); });
}

void BufferPool::await_room_to_defer() const {
  using namespace std::chrono_literals;
  constexpr int kMostPauses = 200;
  runtime::check_may_be_delayed();
  for (int pauses = 0; chunks_.fullness() > kQueuesNearlyFull && pauses < kMostPauses; ++pauses) {
    runtime::delay_for(runtime::Delay::kQueueRoom, 200us, Interruptible::kNo);
  }
}

void BufferPool::fetch(std::span<const PageId> pages) {
  io::Reads reads = loader_.start(pages, io::Need::kNow);
  wait(reads);
}

// A page that two keys want is taken whole.
void BufferPool::fetch_for_keys(std::span<const Sought> pages) {
  if (!borrower_.takes_parts()) {
    absl::InlinedVector<PageId, 8> ids(pages.size());
    std::ranges::transform(pages, ids.begin(), &Sought::page);
    return fetch(ids);
  }
  const auto is_at_hand = [this](const Sought& sought) {
    const auto guard = ReadGuard::try_begin(frames_.find_quickly(sought.page), sought.page);
    return guard ? suits(*guard, Form::kAny, sought.key)
                 : frames_.find_quickly(sought.page) != nullptr || !lacks(sought.page);
  };
  absl::InlinedVector<Sought, 8> absent;
  std::ranges::remove_copy_if(pages, std::back_inserter(absent), is_at_hand);
  std::ranges::sort(absent, {}, &Sought::page);
  for (std::size_t index = absent.size(); index-- > 1;) {
    if (Sought& earlier = absent[index - 1];
        earlier.page == absent[index].page && earlier.key != absent[index].key) {
      earlier.key.reset();
    }
  }
  borrower_.expect(absent);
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
    if (const PageId page = frames_[index].page(); page >= from && page < end) {
      forget(page);
    }
  }
}

}  // namespace baton::pages
