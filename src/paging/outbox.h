// One connection's answers that had to wait, on their way from other threads to its sender.
// Thread-safe.
//
// It bounds what a borrower can make a lender hold. One that stops reading fills it, and then gets
// no more from the disk. One that asks for far more than the disk gives has its questions left
// unread. Short of that, its questions for cached pages pass those that wait.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "base/thread_mutex.h"
#include "log/log.h"
#include "paging/messages.h"

namespace baton::paging {

class Outbox {
 public:
  static constexpr std::size_t kMostBytesOfQuestions = 2 << 20;
  static constexpr std::size_t kMostBytesOfAnswers = 2 << 20;

  // What some questions take while they wait.
  struct Owed {
    std::size_t pages = 0;
    std::size_t bytes = 0;

    // Counts one more.
    void add(const Question& question);
  };

  // `has_room_again` runs in take(), with no lock held, when that ends is_full().
  explicit Outbox(std::function<void()> has_room_again)
      : has_room_again_(std::move(has_room_again)) {}

  // Waits while too many questions are unanswered, and it is open. Returns false at the deadline.
  bool await_room_for_questions(Deadline deadline);
  // For questions whose answers put() will bring. Never waits.
  void expect(Owed owed);
  // The borrower no longer needs that answer. This may be forgotten.
  void withdraw(std::uint64_t ticket);
  bool is_withdrawn(std::uint64_t ticket);
  // Whether no more answers should be made for now.
  bool is_full() const { return is_full_; }
  // Never waits.
  void put(std::string answers, Owed owed);
  // Waits for a message's worth, or a moment less. Nothing means closed.
  std::optional<std::string> take();
  // Ends every wait, now and later.
  void close();
  // Then its questions need no answers.
  bool is_closed() const { return closed_; }

  // The proof that the last answer carried, if it can serve again.
  log::Mark last_proof();
  void set_last_proof(log::Mark proof);

 private:
  struct Answers {
    std::string bytes;
    Owed owed;
  };

  bool is_worth_sending() const REQUIRES_LOCK(mutex_);

  const std::function<void()> has_room_again_;
  std::atomic<bool> is_full_ = false;  // These three change under the mutex.
  std::atomic<bool> any_withdrawn_ = false;
  std::atomic<bool> closed_ = false;

  ThreadMutex mutex_;
  std::condition_variable filled_;
  std::condition_variable drained_;
  std::deque<Answers> ready_ GUARDED_BY_LOCK(mutex_);
  std::size_t ready_pages_ GUARDED_BY_LOCK(mutex_) = 0;
  std::size_t ready_bytes_ GUARDED_BY_LOCK(mutex_) = 0;
  Owed unanswered_ GUARDED_BY_LOCK(mutex_);  // Those that are ready too.
  absl::flat_hash_set<std::uint64_t> withdrawn_ GUARDED_BY_LOCK(mutex_);
  log::Mark last_proof_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::paging
