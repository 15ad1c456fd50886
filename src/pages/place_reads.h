// Reads stored pages, each with the part of its queue that only the disk has.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstddef>
#include <span>
#include <string_view>

#include "io/batch.h"
#include "pages/local_store.h"

namespace baton::pages {

// What was read at a place. Either is empty if its read failed, and neither has been checked.
struct PlaceBytes {
  std::string_view page;
  std::string_view queue;
};

// For a place that has a page. The second is for one that has a queue on disk too.
io::Request request_for_page(const LocalStore::Place& place);
io::Request request_for_queue(const LocalStore::Place& place);

// Calls `on_read` as io::Reads does, once for each place. Those should be in the order of the disk,
// and their slices must outlive the reads.
using OnPlaceRead = absl::AnyInvocable<void(std::size_t index, PlaceBytes bytes)>;
io::Reads read_places(std::span<const LocalStore::Place> places, io::Need need,
                      OnPlaceRead on_read);

}  // namespace baton::pages
