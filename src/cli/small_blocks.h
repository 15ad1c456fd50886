// The small blocks that one thread has freed most lately, for it to use again while they are still
// in the CPU's cache. The allocator itself hands out all other blocks of a page first, so each
// allocation would miss (journal/cheaper-reports.md). Its thread must empty it before it ends.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdlib>
#include <new>

namespace baton::cli {

class SmallBlocks {
 public:
  static constexpr std::size_t kLargestBytes = 4096;

  // The size to ask for, so that the block serves others: one of four between two powers of two,
  // as the allocator's own are. For at most kLargestBytes.
  static constexpr std::size_t round_up(std::size_t bytes) {
    const std::size_t step = std::max(std::bit_ceil(bytes) / 8, kUnit);
    return std::max((bytes + step - 1) & -step, kUnit);
  }

  // A block of just that size, which round_up() gave, or null.
  void* take(std::size_t bytes) {
    List& list = list_for(bytes);
    Kept* const block = list.first;
    if (block != nullptr) {
      list = {block->next, list.count - 1};
      bytes_ -= bytes;
    }
    return block;
  }

  // For a block from malloc() with so many usable bytes. Returns false if the caller must free it.
  bool keep(void* block, std::size_t bytes) {
    if (bytes > kLargestBytes || bytes != round_up(bytes) || bytes_ + bytes > kMostBytes) {
      return false;
    }
    List& list = list_for(bytes);
    if (list.count == kMostOfOneSize) {
      return false;
    }
    list = {new (block) Kept{list.first}, list.count + 1};
    bytes_ += bytes;
    return true;
  }

  // Frees all that it keeps.
  void clear() {
    for (std::size_t bytes = kUnit; bytes_ > 0; bytes = round_up(bytes + 1)) {
      while (void* const block = take(bytes)) {
        std::free(block);
      }
    }
  }

 private:
  static constexpr std::size_t kUnit = 16;
  static constexpr std::size_t kMostOfOneSize = 32;
  static constexpr std::size_t kMostBytes = 96 << 10;

  struct Kept {
    Kept* next;
  };
  struct List {
    Kept* first = nullptr;
    std::size_t count = 0;
  };

  List& list_for(std::size_t bytes) {
    const int doublings = std::bit_width((bytes - 1) / (8 * kUnit));
    return lists_[4 * doublings + (bytes - 1) / kUnit / (std::size_t{1} << doublings)];
  }

  std::array<List, 28> lists_;
  std::size_t bytes_ = 0;
};

}  // namespace baton::cli
