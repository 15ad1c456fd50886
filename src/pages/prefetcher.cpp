#include "pages/prefetcher.h"

#include <algorithm>

#include "log/background.h"

namespace baton::pages {
namespace {

// A thread takes about 150 kB outside the pool, so a short queue, which means a small pool, has
// few.
std::size_t most_threads(std::size_t capacity) {
  return std::clamp<std::size_t>(capacity / 128, 3, 32);
}

}  // namespace

Prefetcher::Prefetcher(std::size_t capacity, std::function<void(PageId)> load)
    : capacity_(capacity), load_(std::move(load)) {}

Prefetcher::~Prefetcher() {
  const std::scoped_lock lock(mutex_);
  stopping_ = true;
  changed_.notify_all();
}

void Prefetcher::add(PageId page) {
  std::unique_lock lock(mutex_);
  if (queue_.size() == capacity_ || !queued_.insert(page).second) {
    return;
  }
  queue_.push_back(page);
  if (queue_.size() > idle_threads_ && threads_.size() < most_threads(capacity_)) {
    threads_.push_back(log::start_thread("prefetcher", [this] { run(); }));
  }
  lock.unlock();
  changed_.notify_one();
}

void Prefetcher::run() {
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_threads_;
    changed_.wait(lock, [this] { return stopping_ || !queue_.empty(); });
    --idle_threads_;
    if (stopping_) {
      return;
    }
    const PageId page = queue_.front();
    queue_.pop_front();
    queued_.erase(page);
    lock.unlock();
    load_(page);
    lock.lock();
  }
}

}  // namespace baton::pages
