#include "sql/session/queries/text_memory.h"

#include <algorithm>

namespace baton::sql {

TextMemory::Holder::~Holder() {
  const std::scoped_lock lock(all_.mutex_);
  memory_.release();
  if (is_linked()) {
    all_.holders_.erase(all_.holders_.iterator_to(*this));
    all_.freed_.notify_all();
  }
}

bool TextMemory::Holder::try_take(std::size_t bytes) {
  const std::scoped_lock lock(all_.mutex_);
  bytes_ = bytes;
  return try_join();
}

bool TextMemory::Holder::try_join() {
  constexpr std::chrono::seconds kRecent{30};
  if (!is_linked() && memory_.try_require(bytes_)) {
    recent_until_ = Clock::now() + kRecent;
    all_.holders_.push_back(*this);
  }
  return is_linked();
}

void TextMemory::Holder::await() {
  std::unique_lock lock(all_.mutex_);
  while (!try_join()) {
    std::size_t coming = 0;
    Deadline until = kNever;
    for (const Deadline now = Clock::now(); const Holder& other : all_.holders_) {
      if (other.session_ != session_ && other.recent_until_ > now) {
        coming += other.memory_.held();
        until = std::min(until, other.recent_until_);
      }
    }
    if (coming == 0 ||
        all_.workspace_.memory_in_use() + bytes_ > all_.workspace_.memory_bytes() + coming) {
      memory_.require(bytes_);
    } else {
      all_.freed_.wait_until(lock, until, runtime::Interruptible::kYes);
    }
  }
}

bool TextMemory::is_held_by_caller() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(holders_, &Holder::is_callers);
}

}  // namespace baton::sql
