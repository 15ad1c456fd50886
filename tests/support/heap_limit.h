#pragma once

#include <cstddef>

#include "runtime/heap.h"

namespace baton::test {

// While it lives, the heap may grow by only this much.
class HeapLimit {
 public:
  explicit HeapLimit(std::size_t bytes) { set(bytes); }
  HeapLimit(const HeapLimit&) = delete;
  HeapLimit& operator=(const HeapLimit&) = delete;
  ~HeapLimit() { set(std::size_t{1} << 60); }

 private:
  static void set(std::size_t bytes) {
    runtime::heap::detail::tell();
    runtime::heap::set_limit(bytes, 1);
    runtime::heap::detail::tell();  // Brings is_tight() up to date.
  }
};

}  // namespace baton::test
