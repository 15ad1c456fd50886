#include "pages/loader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <chrono>
#include <vector>

#include "base/schedule_point.h"
#include "io/long_wait.h"
#include "pages/changes.h"

namespace baton::pages {
namespace {

struct Wanted {
  PageId page;
  LocalStore::Place place;
  std::size_t index = 0;

  std::pair<const Slice*, std::uint64_t> on_disk() const {
    return {place.slice.get(), place.extent.offset()};
  }
};

// Puts them in the order of the disk.
std::vector<LocalStore::Place> places_of(std::vector<Wanted>& wanted) {
  std::ranges::sort(wanted, {}, &Wanted::on_disk);
  wanted.erase(std::ranges::unique(wanted, {}, &Wanted::page).begin(), wanted.end());
  std::vector<LocalStore::Place> places(wanted.size());
  std::ranges::transform(wanted, places.begin(), &Wanted::place);
  return places;
}

// In this order, since unsaved changes may join the queue meanwhile.
LocalStore::Queue all_changes(const LocalStore& store, PageId page, const LocalStore::Place& place,
                              PlaceBytes bytes, std::string& list) {
  std::string unsaved;
  store.copy_unsaved(page, unsaved);
  const LocalStore::Queue queue = store.queue_for(page, place, bytes.queue, list);
  list += unsaved;
  return queue;
}

}  // namespace

io::Reads Loader::start(std::span<const PageId> pages, io::Need need) {
  std::vector<Wanted> wanted;
  std::vector<Sought> lacking;
  for (const PageId page : pages) {
    if (const Frame* frame = frames_.find_quickly(page); frame != nullptr && !frame->is_part())
        [[likely]] {
      continue;
    }
    if (lacks(page)) {
      lacking.push_back({page});
    } else if (LocalStore::Place place = store_.locate(page);
               place.extent.sectors > 0 && wanted.size() < frames_.capacity() / 4) {
      wanted.push_back({page, std::move(place)});
    }
  }
  borrower_.expect(lacking);
  if (wanted.empty() || evictor_.is_down_to_last_frames()) {
    return {};
  }
  const std::vector<LocalStore::Place> places = places_of(wanted);
  return read_places(places, need,
                     [this, wanted = std::move(wanted)](std::size_t index, PlaceBytes bytes) {
                       const auto& [page, place, unused] = wanted[index];
                       if (frames_.find_quickly(page) != nullptr) {
                         ++tally_.read_twice;
                         return;
                       }
                       Frame* frame = evictor_.try_take_frame();
                       if (frame != nullptr &&
                           install(*frame, page, place, bytes, Form::kAny, OnDamage::kGiveUp)) {
                         frame->unlatch();
                       }
                     });
}

// With no frame for a page, the store has all of it, but for a change that it is reserved for. That
// may be in the log already, and a borrower may have replayed it.
io::Reads Loader::start_passing(std::span<const PageId> pages, OnPassing on_passing) {
  std::vector<Wanted> wanted;
  for (std::size_t index = 0; index < pages.size(); ++index) {
    if (LocalStore::Place place = store_.locate(pages[index]); place.extent.sectors > 0) {
      wanted.push_back({pages[index], std::move(place), index});
    }
  }
  const std::vector<LocalStore::Place> places = places_of(wanted);
  return read_places(places, io::Need::kSoon,
                     [this, wanted = std::move(wanted), on_passing = std::move(on_passing)](
                         std::size_t request, PlaceBytes bytes) mutable {
                       const PageId page = wanted[request].page;
                       const LocalStore::Place& place = wanted[request].place;
                       count(bytes);
                       thread_local std::string list;
                       const auto copy_queue = [&] {
                         return !evictor_.absent_space().is_reserved(page) &&
                                all_changes(store_, page, place, bytes, list) ==
                                    LocalStore::Queue::kCopied;
                       };
                       if (is_intact(page, place.extent, bytes.page) &&
                           frames_.if_absent(page, copy_queue) && !lacks(page)) {
                         ++tally_.pages_passed;
                         on_passing(wanted[request].index, packed_by_format(bytes.page), list);
                       }
                     });
}

void Loader::count(PlaceBytes bytes) {
  tally_.misses += bytes.page.empty() ? 0 : 1;
  tally_.bytes_read += bytes.page.size() + bytes.queue.size();
  if (!bytes.queue.empty()) {
    ++tally_.queues_read;
  }
}

void Loader::wait(io::Reads& reads, runtime::Interruptible interruptible) {
  if (reads) {
    const Deadline start = Clock::now();
    const runtime::Waiting waiting(kPageRead);
    reads.wait(interruptible);
    tally_.wait_microseconds += (Clock::now() - start) / std::chrono::microseconds(1);
  }
}

Frame* Loader::load(PageId page, Form form, runtime::Interruptible interruptible) {
  io::LongWait long_wait;
  for (runtime::Backoff backoff; evictor_.absent_space().is_reserved(page); backoff.pause()) {
    if (interruptible == runtime::Interruptible::kYes) {
      long_wait.check_interrupt();
    }
  }
  const LocalStore::Place place = store_.locate(page);
  schedule_point("pages.load.located");
  std::string packed;
  std::string queue;
  if (place.extent.sectors > 0) {
    packed.reserve(place.extent.bytes());
    io::Reads read = read_places({&place, 1}, io::Need::kNow, [&](std::size_t, PlaceBytes bytes) {
      packed = bytes.page;
      queue = bytes.queue;
    });
    wait(read, interruptible);
  }
  schedule_point("pages.load.read");
  if (frames_.find_quickly(page) != nullptr) {
    tally_.read_twice += packed.empty() ? 0 : 1;
    return nullptr;
  }
  Frame& frame = evictor_.take_frame(interruptible);
  return install(frame, page, place, {packed, queue}, form, OnDamage::kFindOut) ? &frame : nullptr;
}

// The frame stays latched, with the page, or else is free again. This node can come to lack the
// page at any moment, even during the read.
bool Loader::install(Frame& frame, PageId page, const LocalStore::Place& place, PlaceBytes bytes,
                     Form form, OnDamage on_damage) {
  count(bytes);
  const bool is_whole = is_intact(page, place.extent, bytes.page);
  if (!is_whole && on_damage == OnDamage::kGiveUp) {
    frames_.give_back(frame);
    return false;
  }
  if (!evictor_.admit(frame, page)) {
    return false;
  }
  absl::Cleanup gives_back = [&] {
    frames_.remove(frame);
    frames_.give_back(frame);
  };
  using Queue = LocalStore::Queue;
  thread_local std::string list;
  const Queue queue = is_whole ? all_changes(store_, page, place, bytes, list) : Queue::kNeedsDisk;
  const bool is_current =
      (queue == Queue::kCopied &&
       evictor_.forms().fill(frame, page, place.extent, bytes.page, list, form)) ||
      (queue != Queue::kPageHasMoved && on_damage == OnDamage::kFindOut && read_again(frame, page));
  if (!is_current || lacks(page)) {
    return false;
  }
  std::move(gives_back).Cancel();
  borrower_.note_admitted(page);
  return true;
}

// The page may only have moved. With its frame latched it is written no more, so this read tells.
bool Loader::read_again(Frame& frame, PageId page) {
  try {
    std::string unsaved;
    store_.copy_unsaved(page, unsaved);
    runtime::run_blocking([&] { store_.read(page, frame.data()); });
    apply_changes(store_.format(), unsaved, frame.data());
    return true;
  } catch (const SqlError& error) {
    if (!borrower_.take_over(page, error)) {
      throw;
    }
    return false;
  }
}

}  // namespace baton::pages
