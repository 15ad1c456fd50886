// A bounded queue of pages to load, and the threads that load them. Thread-safe. A thread is
// started only when the others are all busy, so a node whose data fits in memory has none.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/ids.h"

namespace baton::pages {

class Prefetcher {
 public:
  Prefetcher(std::size_t capacity, std::function<void(PageId)> load);
  ~Prefetcher();

  // Does nothing if the queue is full, or has the page already.
  void add(PageId page);
  std::size_t capacity() const { return capacity_; }

 private:
  void run();

  const std::size_t capacity_;
  const std::function<void(PageId)> load_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<PageId> queue_;            // Guarded by mutex_.
  absl::flat_hash_set<PageId> queued_;  // Guarded by mutex_.
  std::size_t idle_threads_ = 0;        // Guarded by mutex_.
  bool stopping_ = false;               // Guarded by mutex_.
  std::vector<std::jthread> threads_;   // Guarded by mutex_.
};

}  // namespace baton::pages
