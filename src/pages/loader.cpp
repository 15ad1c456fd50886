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

io::Request request_for(const LocalStore::Place& place) {
  return {&place.slice->file().file(), place.extent.offset(), place.extent.bytes()};
}

// Puts them in the order of the disk.
std::vector<io::Request> requests_for(std::vector<Wanted>& wanted) {
  std::ranges::sort(wanted, {}, &Wanted::on_disk);
  wanted.erase(std::ranges::unique(wanted, {}, &Wanted::page).begin(), wanted.end());
  std::vector<io::Request> requests(wanted.size());
  std::ranges::transform(wanted, requests.begin(), request_for, &Wanted::place);
  return requests;
}

// In this order, since unsaved changes may join the queue meanwhile.
LocalStore::Queue all_changes(const LocalStore& store, PageId page, Extent extent,
                              std::string& list) {
  std::string unsaved;
  store.copy_unsaved(page, unsaved);
  const LocalStore::Queue queue = store.queue_for(page, extent, list);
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
  std::vector<io::Request> requests = requests_for(wanted);
  return {std::move(requests), need,
          [this, wanted = std::move(wanted)](std::size_t index, std::string_view packed) {
            const auto& [page, place, unused] = wanted[index];
            if (frames_.find_quickly(page) != nullptr) {
              ++tally_.read_twice;
              return;
            }
            Frame* frame = evictor_.try_take_frame();
            if (frame != nullptr &&
                install(*frame, page, place.extent, packed, Form::kAny, OnDamage::kGiveUp)) {
              frame->unlatch();
            }
          }};
}

// With no frame for a page, the store has all of it.
io::Reads Loader::start_passing(std::span<const PageId> pages, OnPassing on_passing) {
  std::vector<Wanted> wanted;
  for (std::size_t index = 0; index < pages.size(); ++index) {
    if (LocalStore::Place place = store_.locate(pages[index]); place.extent.sectors > 0) {
      wanted.push_back({pages[index], std::move(place), index});
    }
  }
  std::vector<io::Request> requests = requests_for(wanted);
  return {std::move(requests), io::Need::kSoon,
          [this, wanted = std::move(wanted), on_passing = std::move(on_passing)](
              std::size_t request, std::string_view stored) mutable {
            const PageId page = wanted[request].page;
            const Extent extent = wanted[request].place.extent;
            tally_.misses += stored.empty() ? 0 : 1;
            tally_.bytes_read += stored.size();
            thread_local std::string list;
            const auto copy_queue = [&] {
              return all_changes(store_, page, extent, list) == LocalStore::Queue::kCopied;
            };
            if (is_intact(page, extent, stored) && frames_.if_absent(page, copy_queue) &&
                !lacks(page)) {
              ++tally_.pages_passed;
              on_passing(wanted[request].index, packed_by_format(stored), list);
            }
          }};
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
  if (place.extent.sectors > 0) {
    packed.reserve(place.extent.bytes());
    io::Reads read({request_for(place)}, io::Need::kNow,
                   [&](std::size_t, std::string_view bytes) { packed = bytes; });
    wait(read, interruptible);
  }
  schedule_point("pages.load.read");
  if (frames_.find_quickly(page) != nullptr) {
    tally_.read_twice += packed.empty() ? 0 : 1;
    return nullptr;
  }
  Frame& frame = evictor_.take_frame(interruptible);
  return install(frame, page, place.extent, packed, form, OnDamage::kFindOut) ? &frame : nullptr;
}

// The frame stays latched, with the page, or else is free again. This node can come to lack the
// page at any moment, even during the read.
bool Loader::install(Frame& frame, PageId page, Extent extent, std::string_view packed, Form form,
                     OnDamage on_damage) {
  tally_.misses += packed.empty() ? 0 : 1;
  tally_.bytes_read += packed.size();
  const bool is_whole = is_intact(page, extent, packed);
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
  const Queue queue = is_whole ? all_changes(store_, page, extent, list) : Queue::kNeedsDisk;
  const bool is_current =
      (queue == Queue::kCopied && evictor_.forms().fill(frame, page, extent, packed, list, form)) ||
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
