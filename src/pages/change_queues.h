// The changes that wait beside one slice's stored pages: a list (changes.h) for each page, by its
// index in the slice. Not thread-safe.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "pages/chunk_pool.h"
#include "pages/page_array.h"

namespace baton::pages {

class ChangeQueues {
 public:
  // Applying more would cost more than reading the page.
  static constexpr std::size_t kLongBytes = 2 << 10;
  static constexpr std::size_t kMostBytes = 60 << 10;

  ChangeQueues(ChunkPool& chunks, std::size_t pages) : chunks_(chunks), queues_(pages) {}
  ChangeQueues(const ChangeQueues&) = delete;
  ChangeQueues& operator=(const ChangeQueues&) = delete;
  ~ChangeQueues();

  // No page from here on has a queue.
  std::size_t end() const { return queues_.size(); }
  std::size_t bytes(std::size_t page) const { return page < end() ? queues_[page].bytes : 0; }
  std::uint64_t total_bytes() const { return total_bytes_; }
  std::size_t count() const { return count_; }

  // Returns false, having changed nothing, if there is no room.
  bool add(std::size_t page, std::string_view list, ChunkPool::Force force);
  // Appends the queue's bytes from `first` on.
  void copy(std::size_t page, std::size_t first, std::string& out) const;
  void clear(std::size_t page);

  // How many of a queue's bytes are on disk.
  std::size_t stored_bytes(std::size_t page) const { return queues_[page].stored_bytes; }
  void mark_stored(std::size_t page) { queues_[page].stored_bytes = queues_[page].bytes; }

 private:
  // Every chunk but the newest is full.
  struct Queue {
    ChunkId newest = ChunkId::kNone;
    std::uint16_t bytes = 0;
    std::uint16_t stored_bytes = 0;
  };

  template <typename Visit>
  void visit_backwards(const Queue& queue, std::size_t first, const Visit& visit) const;

  ChunkPool& chunks_;
  PageArray<Queue> queues_;
  std::uint64_t total_bytes_ = 0;
  std::size_t count_ = 0;  // Of queues that are not empty.
};

}  // namespace baton::pages
