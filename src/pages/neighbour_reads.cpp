#include "pages/neighbour_reads.h"

#include <algorithm>

#include "base/error.h"
#include "base/schedule_point.h"
#include "io/memory.h"
#include "pages/changes.h"

namespace baton::pages {
namespace {

constexpr std::uint32_t kMostBlocksReadAsOne = 256;
constexpr std::uint32_t kMostBlocksPassedOver = 16;  // Cheaper to read than to ask again.

struct Neighbour {
  PageId page;
  LocalStore::Place place;
};

std::size_t count_in_first_run(std::span<const Neighbour> sorted) {
  const LocalStore::Place& first = sorted.front().place;
  const auto last = std::ranges::adjacent_find(sorted, [&](const Neighbour& a, const Neighbour& b) {
    return b.place.slice != first.slice ||
           b.place.extent.first_block() > a.place.extent.end_block() + kMostBlocksPassedOver ||
           b.place.extent.end_block() > first.extent.first_block() + kMostBlocksReadAsOne;
  });
  return std::min<std::size_t>(last - sorted.begin() + 1, sorted.size());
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
  thread_local const io::Mapping buffer(kMostBlocksReadAsOne * io::kBlockBytes);
  std::string queue;
  for (std::span<const Neighbour> left = sorted; !left.empty();) {
    const auto run = left.first(count_in_first_run(left));
    left = left.subspan(run.size());
    const std::uint64_t start = io::round_down_to_block(run.front().place.extent.offset());
    const std::uint64_t end = std::uint64_t{run.back().place.extent.end_block()} * io::kBlockBytes;
    bool is_read = true;
    try {
      run.front().place.slice->file().file().read(start, buffer.first(end - start));
    } catch (const SqlError&) {
      is_read = false;  // Read one by one, they show which of them is bad.
    }
    for (const auto& [page, place] : run) {
      const std::string_view packed(buffer.data() + (place.extent.offset() - start),
                                    place.extent.bytes());
      if (is_read && is_intact(page, place.extent, packed) &&
          store.queue_for(page, place.extent, queue) == LocalStore::Queue::kCopied) {
        visit({page, place.extent, packed, queue});
      } else {
        passed.push_back(page);
      }
    }
  }
  return passed;
}

}  // namespace baton::pages
