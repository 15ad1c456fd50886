// Counts against the heap a buffer that a C library grows by realloc() and never shrinks. Like the
// rest of heap.h, it needs cli/allocator.cpp.
#pragma once

#include <optional>

#include "runtime/heap.h"

namespace baton::runtime::heap {

// For the allocator.
inline thread_local constinit std::size_t largest_reallocation = 0;

class ForeignBuffer {
 public:
  // Runs `call`, which must not wait, and then makes room for any growth. New pages take no memory
  // until they are written, so that is in time if a later call fills them.
  auto watch(const auto& call) {
    largest_reallocation = 0;
    const auto result = call();
    if (const std::size_t bytes = largest_reallocation; bytes >= kLargeBytes) [[unlikely]] {
      counted_.emplace(bytes);
    }
    return result;
  }

 private:
  std::optional<Unmeasured> counted_;
};

}  // namespace baton::runtime::heap
