#include "pages/neighbour_reads.h"

#include <algorithm>

#include "base/error.h"
#include "base/schedule_point.h"
#include "io/batch.h"
#include "io/memory.h"
#include "pages/changes.h"
#include "pages/place_reads.h"
#include "runtime/heap.h"

namespace baton::pages {
namespace {

constexpr std::uint32_t kMostBlocksReadAsOne = 256;
constexpr std::uint32_t kMostBlocksPassedOver = 16;  // Cheaper to read than to ask again.

struct Neighbour {
  PageId page;
  LocalStore::Place place;
  std::string queue;  // What was read of it.
};

void read_queues(std::span<Neighbour> all) {
  std::vector<Neighbour*> asked;
  for (Neighbour& each : all) {
    if (each.place.queue.bytes > 0) {
      asked.push_back(&each);
    }
  }
  std::ranges::sort(asked, {}, &Neighbour::page);
  std::vector<io::Request> requests(asked.size());
  std::ranges::transform(asked, requests.begin(), request_for_queue, &Neighbour::place);
  io::Reads(std::move(requests), io::Need::kNow, [&](std::size_t index, std::string_view bytes) {
    asked[index]->queue = bytes;
  }).wait(runtime::Interruptible::kNo);
}

std::size_t count_in_first_run(std::span<const Neighbour> sorted) {
  const LocalStore::Place& first = sorted.front().place;
  const auto last = std::ranges::adjacent_find(sorted, [&](const Neighbour& a, const Neighbour& b) {
    return b.place.slice != first.slice ||
           b.place.extent.first_block() > a.place.extent.end_block() + kMostBlocksPassedOver ||
           b.place.extent.end_block() > first.extent.first_block() + kMostBlocksReadAsOne;
  });
  return std::min<std::size_t>(last - sorted.begin() + 1, sorted.size());
}

std::uint32_t blocks_spanned(std::span<const Neighbour> run) {
  return run.back().place.extent.end_block() - run.front().place.extent.first_block();
}

bool is_worth_one_read(std::span<const Neighbour> run) {
  std::size_t wanted = 0;
  for (const Neighbour& each : run) {
    wanted += each.place.extent.bytes();
  }
  return wanted / io::kBlockBytes >= std::max(kMostBlocksPassedOver, blocks_spanned(run) / 2);
}

// The bytes are empty if the read failed. Read one by one, a run's pages show which of them is bad.
using TakeNeighbour = absl::FunctionRef<void(const Neighbour&, std::string_view)>;

void read_as_one(std::span<const Neighbour> run, const io::Mapping& buffer, TakeNeighbour take) {
  const std::uint64_t start = io::round_down_to_block(run.front().place.extent.offset());
  bool is_read = true;
  try {
    run.front().place.slice->file().file().read(
        start, buffer.first(blocks_spanned(run) * io::kBlockBytes));
  } catch (const SqlError&) {
    is_read = false;
  }
  for (const Neighbour& each : run) {
    const Extent extent = each.place.extent;
    take(each, {buffer.data() + (extent.offset() - start), is_read ? extent.bytes() : 0});
  }
}

void read_side_by_side(std::span<const Neighbour> few, const io::Mapping& buffer,
                       TakeNeighbour take) {
  std::vector<io::Request> requests(few.size());
  std::ranges::transform(few, requests.begin(), request_for_page, &Neighbour::place);
  std::vector<std::string_view> read(few.size());
  io::Reads(std::move(requests), io::Need::kNow, [&](std::size_t i, std::string_view bytes) {
    char* const copy = buffer.data() + i * kPageBytes;
    read[i] = {copy, bytes.copy(copy, kPageBytes)};
  }).wait(runtime::Interruptible::kNo);
  for (std::size_t i = 0; i < few.size(); ++i) {
    take(few[i], read[i]);
  }
}

}  // namespace

bool StoredPage::unpack(const PageFormat* format, char* out) const {
  const bool is_sound = unpack_intact_page(format, id, extent, bytes, out);
  apply_changes(format, is_sound ? queue : "", out);
  return is_sound;
}

std::vector<PageId> read_neighbours(const LocalStore& store, std::span<const PageId> pages,
                                    absl::FunctionRef<void(const StoredPage&)> visit) {
  std::vector<Neighbour> sorted;
  std::vector<PageId> passed;
  for (const PageId page : pages) {
    if (LocalStore::Place place = store.locate(page); place.slice && place.extent.sectors != 0) {
      sorted.push_back({page, std::move(place)});
      schedule_point("pages.read.located");
    } else {
      passed.push_back(page);
    }
  }
  std::ranges::sort(sorted, {}, [&](const Neighbour& each) {
    return std::pair(slice_start(each.page), each.place.extent.offset());
  });
  read_queues(sorted);
  thread_local const io::Mapping buffer(kMostBlocksReadAsOne * io::kBlockBytes);
  std::string queue;
  const auto take = [&](const Neighbour& each, std::string_view packed) {
    const Extent extent = each.place.extent;
    if (!packed.empty() && is_intact(each.page, extent, packed) &&
        store.queue_for(each.page, each.place, each.queue, queue) == LocalStore::Queue::kCopied) {
      visit({each.page, extent, packed, queue});
    } else {
      passed.push_back(each.page);
    }
  };
  std::vector<Neighbour> scattered;
  for (std::span<const Neighbour> left = sorted; !left.empty();) {
    const auto run = left.first(count_in_first_run(left));
    left = left.subspan(run.size());
    if (is_worth_one_read(run)) {
      read_as_one(run, buffer, take);
    } else {
      scattered.insert(scattered.end(), run.begin(), run.end());
    }
  }
  for (std::span<const Neighbour> left = scattered; !left.empty();) {
    const auto few = left.first(std::min(left.size(), buffer.size() / kPageBytes));
    left = left.subspan(few.size());
    read_side_by_side(few, buffer, take);
  }
  return passed;
}

// With what it has read, each takes about 4 MB, and never waits for room in the heap.
std::size_t affordable_readers(std::size_t frames) {
  constexpr std::size_t kFramesForAReader = 1024;
  return std::clamp<std::size_t>(runtime::heap::is_tight() ? 0 : frames / kFramesForAReader, 1,
                                 kMostNeighbourReaders);
}

}  // namespace baton::pages
