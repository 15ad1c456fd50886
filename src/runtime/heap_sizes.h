// What a cache needs to know of the heap, to keep within its part. All zero or unlimited unless the
// heap is measured (heap.h).
#pragma once

#include <cstddef>
#include <cstdint>

namespace baton::runtime::heap {

// Measures what the calling task allocates and does not free, within one request.
class Growth {
 public:
  Growth();
  std::size_t bytes() const;

 private:
  std::int64_t before_;
};

// What one worker may keep for later statements. Nobody else can free that while the worker idles,
// so all the shares together leave most of the limit free.
std::size_t share_of_a_worker();

// Beyond this much, the catalog alone would soon keep tasks taking turns.
std::size_t share_of_the_catalog();

// For one kind of page that is fetched before it is needed. Nothing can refuse that once it comes.
std::size_t share_for_reading_ahead();

// For what a deep stack holds. That is no part of a Growth, since it goes with the calls.
void count_stack(std::int64_t bytes);
// Whether the calling task has such a stack.
bool has_deep_stack();

// Whether tasks are far from taking turns. Otherwise, what would lie idle is dropped or spilled.
bool has_plenty();

// Whether little room is left, and so many bytes are a good part of the reason.
bool is_nearly_filled_by(std::int64_t bytes);

}  // namespace baton::runtime::heap
