// Lets a busy worker put its sessions' questions (read_lease.h) to a voter itself. Thread-safe.
//
// Through another thread, a question costs two more wake-ups than its round trip does. So a worker
// that asks often gets a fiber with a connection of its own, which is its **line**.
//
// Invariant: a question that a line has taken is answered on it, or is passed on as the line
// becomes late or closes. So a line can cost time, but no reply.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>

#include "base/clock.h"
#include "base/thread_mutex.h"
#include "runtime/sync.h"

namespace baton::txn {

class WorkerLines {
 public:
  // Takes the questions of the calling fiber's worker, from now until it is destroyed.
  class Line {
   public:
    explicit Line(WorkerLines& lines);
    Line(const Line&) = delete;
    Line& operator=(const Line&) = delete;
    ~Line();

    // Returns whether somebody has asked for a round that is not yet confirmed, by the deadline.
    bool await_question(const runtime::Watermark& confirmed, Deadline deadline);
    // From any thread. Ends that wait, now and later.
    void close();
    // A late line passes on the questions that it has, and takes no more.
    void set_late(bool is_late);

   private:
    friend class WorkerLines;

    WorkerLines& lines_;
    runtime::Task& task_ = runtime::Task::current();
    std::uint64_t wanted_ = 0;
    bool is_waiting_ = false;
    bool is_late_ = false;
    std::atomic<bool> is_closed_ = false;
  };

  // Questions that no line takes, or keeps, raise `passed_on` to their round.
  explicit WorkerLines(runtime::Watermark& passed_on) : passed_on_(passed_on) {}

  // Never waits. One that holds an awaited lock steps aside for its line to send the question, so
  // that the answer comes while the caller works.
  void ask_for(std::uint64_t round);

  // `open` is called now and then from a fiber whose worker asks often and has no line. It must not
  // wait. Once this returns, the one that it replaces is neither running nor called again.
  void set_opener(std::function<void()> open);

 private:
  void open_if_busy();

  runtime::Watermark& passed_on_;
  ThreadMutex mutex_;
  std::function<void()> open_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::txn
