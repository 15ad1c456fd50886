// Where the search for free pages starts, and which groups of the page map it can pass over. These
// are only hints, and start empty. Thread-safe. Change a group's mark with its map latched.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace baton::tree {

class FullGroups {
 public:
  std::uint64_t first_open_from(std::uint64_t group) const {
    while (group < kMostGroups && is_full_[group].load(std::memory_order_relaxed)) {
      ++group;
    }
    return group;
  }
  void mark(std::uint64_t group, bool is_full) {
    if (group < kMostGroups) {
      is_full_[group].store(is_full, std::memory_order_relaxed);
    }
  }

  std::atomic<std::uint64_t> lowest_page = 0;

 private:
  static constexpr std::uint64_t kMostGroups = 1 << 14;  // 32 TiB of pages.

  std::array<std::atomic<bool>, kMostGroups> is_full_{};
};

}  // namespace baton::tree
