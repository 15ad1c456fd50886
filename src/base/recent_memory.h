// Where a session's last request found its scattered state. Not thread-safe.
//
// Among a thousand sessions, that state has left the CPU's cache by the next request, which mostly
// needs the same. Asked for together, the misses overlap (journal/cpu-of-a-payment.md).
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <initializer_list>
#include <span>
#include <utility>

namespace baton {

class RecentMemory {
 public:
  // They are never read, so they may be freed meanwhile.
  void note(std::initializer_list<const void*> lines) {
    if (count_ + lines.size() <= lines_.size()) {
      std::ranges::copy(lines, &lines_[count_]);
      count_ += lines.size();
    }
  }

  void prefetch_and_forget() {
    for (const void* line : std::span(lines_).first(std::exchange(count_, 0))) {
      __builtin_prefetch(line);
    }
  }

 private:
  std::size_t count_ = 0;
  std::array<const void*, 63> lines_;
};

}  // namespace baton
