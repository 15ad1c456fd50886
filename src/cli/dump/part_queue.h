// Hands out the numbers of a dump's parts. Thread-safe.
//
// A worker with nothing to do waits until every part is finished, rather than leave: it may hold
// the last usable import of the snapshot when another worker's node dies.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <mutex>
#include <numeric>
#include <optional>
#include <stop_token>

namespace baton::cli {

class PartQueue {
 public:
  explicit PartQueue(std::size_t parts) : waiting_(parts), unfinished_(parts) {
    std::iota(waiting_.begin(), waiting_.end(), 0);
  }

  // Empty once every part is finished, or `stop` is requested.
  std::optional<std::size_t> take(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, stop, [&] { return !waiting_.empty() || unfinished_ == 0; });
    if (waiting_.empty() || stop.stop_requested()) {
      return std::nullopt;
    }
    const std::size_t part = waiting_.front();
    waiting_.pop_front();
    return part;
  }

  void finish() {
    const std::scoped_lock lock(mutex_);
    if (--unfinished_ == 0) {
      changed_.notify_all();
    }
  }

  void give_back(std::size_t part) {
    const std::scoped_lock lock(mutex_);
    waiting_.push_front(part);
    changed_.notify_one();
  }

  std::size_t unfinished() const {
    const std::scoped_lock lock(mutex_);
    return unfinished_;
  }

 private:
  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<std::size_t> waiting_;  // Guarded by mutex_.
  std::size_t unfinished_;           // Guarded by mutex_.
};

}  // namespace baton::cli
