#include "pages/neighbour_reads.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/schedule_point.h"

namespace baton::pages {
namespace {

constexpr std::uint32_t kMostBlocksReadAsOne = 64;
constexpr std::uint32_t kMostBlocksPassedOver = 4;  // Cheaper to read than to ask again.

struct Neighbour {
  std::size_t index;
  LocalStore::Place place;
};

struct alignas(io::kBlockBytes) NeighbourBuffer {
  std::array<char, kMostBlocksReadAsOne * io::kBlockBytes> bytes;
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

std::vector<std::optional<StoredPage>> read_neighbours(const LocalStore& store,
                                                       std::span<const PageId> pages) {
  std::vector<Neighbour> sorted;
  for (std::size_t i = 0; i < pages.size(); ++i) {
    if (LocalStore::Place place = store.locate(pages[i]);
        place.slice && place.extent.sectors != 0) {
      sorted.push_back({i, std::move(place)});
      schedule_point("pages.read.located");
    }
  }
  std::ranges::sort(sorted, {}, [&](const Neighbour& each) {
    return std::pair(slice_start(pages[each.index]), each.place.extent.offset());
  });
  std::vector<std::optional<StoredPage>> found(pages.size());
  const auto buffer = std::make_unique_for_overwrite<NeighbourBuffer>();
  for (std::span<const Neighbour> left = sorted; !left.empty();) {
    const auto run = left.first(count_in_first_run(left));
    left = left.subspan(run.size());
    const std::uint64_t start = io::round_down_to_block(run.front().place.extent.offset());
    const std::uint64_t end = std::uint64_t{run.back().place.extent.end_block()} * io::kBlockBytes;
    try {
      run.front().place.slice->file().file().read(start,
                                                  std::span(buffer->bytes).first(end - start));
    } catch (const SqlError&) {
      continue;  // Read one by one, they show which of them is bad.
    }
    for (const auto& [index, place] : run) {
      const std::string_view packed(&buffer->bytes[place.extent.offset() - start],
                                    place.extent.bytes());
      if (std::string queue;
          is_intact(pages[index], place.extent, packed) &&
          store.queue_for(pages[index], place.extent, queue) == LocalStore::Queue::kCopied) {
        found[index] = {place.extent, std::string(packed), std::move(queue)};
      }
    }
  }
  return found;
}

}  // namespace baton::pages
