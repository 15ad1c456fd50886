// Takes a lender's questions to the disk, in their turns (turns.h). Thread-safe.
//
// Each turn has a fiber to itself, so it is answered as soon as its own reads end, and it may wait
// for anything as a session does. Fibers and their threads are started as they are needed, and the
// first thread gets all that it can take, so that few are woken. Lookups and scans have threads
// apart, since a scan's answer takes a hundred times the CPU.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <queue>
#include <span>
#include <vector>

#include "base/spinning_mutex.h"
#include "paging/turns.h"
#include "runtime/scheduler.h"

namespace baton::paging {

class Readers {
 public:
  // Writers' questions start at once. The others' wait for DiskBudget::depth_for_loans().
  enum class Of : bool { kWriters, kOthers };

  // `answer` runs on a fiber, whose reads are ranked as the turn's asker.
  Readers(Of whose, std::function<void(const Turn&)> answer);
  ~Readers() { close(); }

  // Moves them in. Never waits.
  void add(std::span<Job> jobs);
  // Call when an outbox has room again, or is closed.
  void look_again() { add({}); }
  // Waits for the turns that have begun, and drops the rest, now and later. For one thread.
  void close();

 private:
  struct Reader {
    std::shared_ptr<runtime::Task> task;
    Turn turn;  // Its own while it is busy.
    std::atomic<bool> is_busy = false;
  };
  struct Crew {
    const char* name;
    std::size_t on_each_thread;
    std::size_t most_threads;
    std::deque<Reader> readers{};
    std::priority_queue<std::size_t, std::vector<std::size_t>, std::greater<>> idle{};
    std::deque<runtime::Scheduler> threads{};
  };

  Crew& crew_for(io::Asker asker) { return asker == io::Asker::kShortWork ? lookups_ : scans_; }
  // These two need mutex_.
  void start_what_fits(runtime::WakeBatch& wakes);
  void hire(Crew& crew);
  void run(Crew& crew, Reader& reader, std::size_t number);

  const Of whose_;
  const std::function<void(const Turn&)> answer_;
  std::atomic<bool> closed_ = false;  // Set under the mutex.

  SpinningMutex mutex_;
  Turns turns_;
  unsigned cost_under_way_ = 0;
  Crew lookups_;
  Crew scans_;
};

}  // namespace baton::paging
