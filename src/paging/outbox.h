// One connection's answers that had to wait, on their way from other threads to its sender.
// Thread-safe. A borrower that stops reading fills it, and then its questions are not read either.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <mutex>
#include <optional>
#include <string>

#include "base/thread_mutex.h"
#include "log/log.h"
#include "paging/messages.h"

namespace baton::paging {

class Outbox {
 public:
  // Call for each answer that put() will bring. Both count the pages that were asked for. Returns
  // false once closed.
  static constexpr std::size_t kMostUnanswered = 768;
  bool make_room(std::size_t count);
  void put(std::string answers, std::size_t count);
  // Waits for a message's worth, or a moment less. Nothing means closed.
  std::optional<std::string> take();
  void close();

  log::Mark last_proof();
  void set_last_proof(log::Mark proof);

 private:
  struct Answers {
    std::string bytes;
    std::size_t count;
  };

  bool is_worth_sending() const REQUIRES_LOCK(mutex_);

  ThreadMutex mutex_;
  std::condition_variable filled_;
  std::condition_variable drained_;
  std::deque<Answers> ready_ GUARDED_BY_LOCK(mutex_);
  std::size_t ready_count_ GUARDED_BY_LOCK(mutex_) = 0;
  std::size_t unanswered_ GUARDED_BY_LOCK(mutex_) = 0;  // Those that are ready too.
  log::Mark last_proof_ GUARDED_BY_LOCK(mutex_);
  bool closed_ GUARDED_BY_LOCK(mutex_) = false;
};

}  // namespace baton::paging
