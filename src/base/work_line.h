// Runs jobs on a few threads, and gives their results back in the order that they were added. For
// one plain thread. Jobs that have not started when it is destroyed never do.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <future>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "base/thread_mutex.h"

namespace baton {

template <typename Result>
class WorkLine {
 public:
  // Each thread starts when it is first needed, and calls `begin`.
  WorkLine(std::size_t threads, void (*begin)()) : most_threads_(threads), begin_(begin) {}
  ~WorkLine() {
    const std::scoped_lock lock(mutex_);
    is_ending_ = true;
    changed_.notify_all();
  }

  // Of the jobs whose results have not been taken.
  std::size_t size() const { return results_.size(); }

  template <typename Job>
  void add(Job job) {
    const std::scoped_lock lock(mutex_);
    results_.push_back(jobs_.emplace_back(std::move(job)).get_future());
    if (threads_.size() < std::min(size(), most_threads_)) {
      threads_.emplace_back([this] { run(); });
    }
    changed_.notify_one();
  }

  // Waits for the oldest job, and throws what it threw.
  Result take() {
    std::future<Result> oldest = std::move(results_.front());
    results_.pop_front();
    return oldest.get();
  }

 private:
  void run() {
    begin_();
    for (std::unique_lock lock(mutex_);; lock.lock()) {
      changed_.wait(lock, [this]() REQUIRES_LOCK(mutex_) { return is_ending_ || !jobs_.empty(); });
      if (is_ending_) {
        return;
      }
      std::packaged_task<Result()> job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      job();
    }
  }

  const std::size_t most_threads_;
  void (*const begin_)();
  std::deque<std::future<Result>> results_;

  ThreadMutex mutex_;
  std::deque<std::packaged_task<Result()>> jobs_ GUARDED_BY_LOCK(mutex_);
  bool is_ending_ GUARDED_BY_LOCK(mutex_) = false;
  std::condition_variable changed_;
  std::vector<std::jthread> threads_;
};

}  // namespace baton
