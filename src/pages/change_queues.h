// The changes that wait beside one slice's stored pages: a list (changes.h) for each page, by its
// index in the slice. Not thread-safe.
//
// When data is fifty times the memory, a page has room for two or three changes. So neighbours form
// a group, whose changes lie one after another in a shared chain of chunks, in the order that they
// came. Each chunk costs a reader a cache miss, so with more room a group has several chains.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "pages/chunk_pool.h"
#include "pages/page_array.h"

namespace baton::pages {

class ChangeQueues {
 public:
  // Applying more would cost more than reading the page.
  static constexpr std::size_t kLongBytes = 2 << 10;
  static constexpr std::size_t kMostBytes = 60 << 10;
  static constexpr std::size_t kGroupPages = 8;
  using Lists = std::array<std::string, kGroupPages>;

  ChangeQueues(ChunkPool& chunks, std::size_t pages)
      : chunks_(chunks), most_groups_(pages / kGroupPages), groups_(most_groups_), chains_(pages) {}
  ChangeQueues(const ChangeQueues&) = delete;
  ChangeQueues& operator=(const ChangeQueues&) = delete;
  ~ChangeQueues();

  // No page from here on has a queue.
  std::size_t end() const { return groups_.size() * kGroupPages; }
  std::size_t bytes(std::size_t page) const {
    return page < end() ? groups_[page / kGroupPages].list_bytes[page % kGroupPages] : 0;
  }
  std::uint64_t total_bytes() const { return total_bytes_; }
  // All that was ever added, so it never falls.
  std::uint64_t added_bytes() const { return added_bytes_; }
  std::size_t count() const { return count_; }

  // Returns false, having changed nothing, if there is no room.
  bool add(std::size_t page, std::string_view list, ChunkPool::Force force);
  // Appends the page's queue.
  void copy(std::size_t page, std::string& out) const;
  void clear(std::size_t page);
  // These two are for the group that starts at `first`. The second returns false, having changed
  // nothing, if there is no room. No queue may be longer than kMostBytes.
  void copy_group(std::size_t first, Lists& lists) const;
  bool replace_group(std::size_t first, const Lists& lists, ChunkPool::Force force);
  // Moves that group's queues to whichever chunks are handed out first.
  void renew_chunks(std::size_t first) {
    share_out(first / kGroupPages, groups_[first / kGroupPages].last_chain);
  }

  // For the group that starts at `first`: gives what each queue has gained since the last call, or
  // all of it, with the number of bytes that come before that.
  enum class Part : bool { kNew, kAll };
  using Store = absl::FunctionRef<void(std::size_t page, std::size_t before, std::string_view)>;
  void store(std::size_t first, Part part, Store to);

  // Between these, memory is taken a slab at a time. Only the second is required: all that has been
  // added then counts as stored.
  void expect_large_load() { takes_slabs_ = true; }
  void end_load();

 private:
  // Every chunk but the newest is full.
  struct Chain {
    ChunkId newest = ChunkId::kNone;
    std::uint32_t bytes = 0;
    std::uint32_t stored_bytes = 0;
  };
  struct Group {
    std::array<std::uint16_t, kGroupPages> list_bytes{};
    std::uint8_t last_chain = 0;  // One less than a power of two.
  };

  Chain& chain(std::size_t group, std::size_t number) const {
    return chains_[number * most_groups_ + group];
  }
  Chain& chain_of(std::size_t page) const {
    return chain(page / kGroupPages, page & groups_[page / kGroupPages].last_chain);
  }
  std::size_t best_last_chain() const;
  template <typename Visit>
  void visit_backwards(const Chain& chain, std::size_t first, const Visit& visit) const;
  // Valid until the thread's next call.
  std::string_view read(const Chain& chain, std::size_t first) const;
  bool append(Chain& chain, std::string_view items, ChunkPool::Force force);
  void take_spare_chunk(Chain& chain);
  void write(const Chain& chain, std::string_view last_bytes);
  void free_chains(std::size_t group);
  void share_out(std::size_t group, std::size_t last_chain);

  ChunkPool& chunks_;
  const std::size_t most_groups_;
  PageArray<Group> groups_;
  PageArray<Chain> chains_;  // Every group's first, then every second, so unused ones cost nothing.
  std::vector<bool> has_news_;  // For each group, so that a checkpoint need not look at them all.
  std::uint64_t total_bytes_ = 0;
  std::uint64_t added_bytes_ = 0;
  std::size_t count_ = 0;  // Of queues that are not empty.
  bool takes_slabs_ = false;
  ChunkId spare_ = ChunkId::kNone;
  std::size_t spare_count_ = 0;
};

}  // namespace baton::pages
