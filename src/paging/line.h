// A borrower's connection to one lender, dialled again whenever it fails. Thread-safe.
//
// One thread sends whatever questions have gathered, in one message, and another takes the answers.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <thread>

#include "base/thread_mutex.h"
#include "paging/messages.h"
#include "replication/channel.h"
#include "runtime/sync.h"

namespace baton::paging {

// Returns a connection that a Lender serves, or throws runtime::NetworkError. Takes a bounded time.
using Dial = std::function<std::unique_ptr<replication::Channel>()>;

class Line {
 public:
  // Both run on the line's own thread.
  struct Callbacks {
    std::function<void(const Report&, std::span<const Answer>)> heard;
    std::function<void()> broke;  // No question that was asked before will be answered.
  };

  Line(Dial dial, Callbacks callbacks);

  // Call only between `heard` and `broke`. The question may not leave until flush().
  void ask(const Question& question);
  // The same for a question that is no longer needed, if the lender can be told.
  void withdraw(std::uint64_t ticket);
  // Lets them leave. After that message, questions gather for `pause`. The line's thread is woken
  // through `wakes`, so that it does not take the core of a caller who still holds a lock.
  void flush(Duration pause, runtime::WakeBatch& wakes);

 private:
  void run(const std::stop_token& stop);
  void converse(replication::Channel& channel);
  void ring(runtime::WakeBatch& wakes);
  std::string take_message(Deadline deadline, const std::stop_token& stop, bool& has_more);
  void send_questions(replication::Channel& channel, const std::stop_token& stop);

  const Dial dial_;
  const Callbacks callbacks_;
  ThreadMutex mutex_;
  std::deque<std::string> messages_ GUARDED_BY_LOCK(mutex_);
  std::atomic<bool> owes_ring_ = false;  // The sender may not know of the first message.
  std::atomic<std::uint64_t> rings_ = 0;
  runtime::Watermark bell_;
  std::atomic<unsigned> protocol_ = 0;
  std::atomic<Duration> pause_{};
  std::atomic<bool> is_urgent_ = false;  // The last question was a primary's.
  std::jthread thread_;
};

}  // namespace baton::paging
