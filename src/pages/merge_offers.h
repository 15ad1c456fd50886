// Pages with long queues that the evictor holds back for a moment, so that the merger can write
// them without reading them. Thread-safe. It is only advice: either side may pass over a page.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <vector>

#include "base/ids.h"
#include "base/spin_lock.h"
#include "pages/chunk_pool.h"

namespace baton::pages {

class MergeOffers {
 public:
  static constexpr std::size_t kBatchPages = 32;

  explicit MergeOffers(ChunkPool& chunks) : chunks_(chunks) {}

  // A little before the merger would have to choose pages of its own.
  bool are_wanted() const { return chunks_.fullness() > ChunkPool::kMergingDue - 0.02; }
  void want_at_least(std::size_t queued_bytes) { least_bytes_ = queued_bytes; }

  // Returns whether the offer stands.
  bool offer(PageId page, std::size_t queued_bytes) {
    if (queued_bytes < least_bytes_.load(std::memory_order_relaxed) || !are_wanted()) {
      return false;
    }
    std::unique_lock lock(lock_);
    if (pages_.size() == kMostPages) {
      return false;
    }
    pages_.push_back(page);
    if (pages_.size() == kBatchPages) {
      lock.unlock();
      chunks_.doorbell.ring();
    }
    return true;
  }

  // The oldest, or none if there are not so many.
  std::vector<PageId> take(std::size_t count) {
    const std::scoped_lock lock(lock_);
    const auto end = pages_.size() < count ? pages_.begin() : pages_.begin() + count;
    std::vector<PageId> taken(pages_.begin(), end);
    pages_.erase(pages_.begin(), end);
    return taken;
  }

 private:
  static constexpr std::size_t kMostPages = 8 * kBatchPages;

  ChunkPool& chunks_;
  std::atomic<std::size_t> least_bytes_ = SIZE_MAX;
  SpinLock lock_;
  std::vector<PageId> pages_ GUARDED_BY_LOCK(lock_);
};

}  // namespace baton::pages
