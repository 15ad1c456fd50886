// Which groups of neighbours (change_queues.h) have a large share of the pool's recent misses.
// Thread-safe, and only roughly right.
//
// Their queues are better kept in memory, since each of those misses would read a stored one too.
// Only so many groups can have such a share, which bounds the memory that they keep.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/cpu.h"
#include "base/ids.h"
#include "io/memory.h"

namespace baton::pages {

class BusyGroups {
 public:
  // A group is busy with one in about so many of the misses, and seldom with half of that.
  explicit BusyGroups(std::size_t most_groups);

  // Call as a page enters the pool.
  void note_miss(PageId page);
  // Whether the page's group is busy.
  bool has(PageId page) const;

 private:
  struct alignas(2) Count {
    std::uint8_t tag;  // Tells the groups that share it apart.
    std::uint8_t misses;
  };

  std::atomic<Count>& count_at(std::size_t index) const;
  std::uint8_t tag_of(std::size_t group) const;

  const int index_bits_;
  const io::Mapping counts_;
  alignas(kCacheLineBytes) std::atomic<std::size_t> misses_ = 0;
};

}  // namespace baton::pages
