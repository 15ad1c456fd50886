#include "pages/place_reads.h"

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

namespace baton::pages {

io::Request request_for_page(const LocalStore::Place& place) {
  return {&place.slice->file().file(), place.extent.offset(), place.extent.bytes()};
}

io::Request request_for_queue(const LocalStore::Place& place) {
  return {&place.slice->file().file(), place.queue.offset, place.queue.bytes};
}

// The queues are asked for first. Whichever of the two comes first is kept, and they are smaller.
io::Reads read_places(std::span<const LocalStore::Place> places, io::Need need,
                      OnPlaceRead on_read) {
  struct Pair {
    std::size_t index;
    std::optional<std::string> first_read;
  };
  std::vector<Pair> pairs;
  std::vector<io::Request> requests;
  requests.reserve(places.size());
  for (std::size_t index = 0; index < places.size(); ++index) {
    if (places[index].queue.bytes > 0) {
      pairs.push_back({index});
      requests.push_back(request_for_queue(places[index]));
    }
  }
  std::ranges::transform(places, std::back_inserter(requests), request_for_page);
  return {std::move(requests), need,
          [pairs = std::move(pairs), on_read = std::move(on_read)](std::size_t request,
                                                                   std::string_view bytes) mutable {
            const bool is_queue = request < pairs.size();
            const std::size_t index = is_queue ? pairs[request].index : request - pairs.size();
            const auto pair = std::ranges::lower_bound(pairs, index, {}, &Pair::index);
            if (pair == pairs.end() || pair->index != index) {
              on_read(index, {bytes});
            } else if (!pair->first_read) {
              pair->first_read = bytes;
            } else {
              const std::string other = std::move(*pair->first_read);
              on_read(index, is_queue ? PlaceBytes{other, bytes} : PlaceBytes{bytes, other});
            }
          }};
}

}  // namespace baton::pages
