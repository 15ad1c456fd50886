#include "sql/exec/crew.h"

#include <exception>
#include <mutex>
#include <system_error>
#include <utility>
#include <vector>

#include "runtime/heap.h"
#include "runtime/idle_workers.h"
#include "runtime/sync.h"
#include "runtime/wait_event.h"

namespace baton::sql::exec {
namespace {

using CrewLock = std::unique_lock<runtime::Mutex>;

// A helper leaves after a piece during which other fibers had more than this share of its worker.
constexpr double kBusyShare = 0.2;

}  // namespace

class Crew::Board : public std::enable_shared_from_this<Board> {
 public:
  explicit Board(unsigned most_helpers) : vacancies_(most_helpers) {}

  std::size_t lead(std::size_t first, std::size_t end, Work work) {
    CrewLock lock(mutex_);
    work_ = &work;
    next_ = first;
    end_ = end;
    posted_.notify_all();
    while (next_ < end_) {
      do_piece(lock);
    }
    while (running_ != 0) {
      try {
        static constexpr runtime::WaitEvent kWait{"IPC", "ParallelFinish"};
        const runtime::Waiting waiting(kWait);
        finished_.wait_until(lock, kNever,
                             error_ ? runtime::Interruptible::kNo : runtime::Interruptible::kYes);
      } catch (const SqlError&) {
        fail();
      }
    }
    if (error_) {
      std::rethrow_exception(std::exchange(error_, nullptr));
    }
    return next_;
  }

  void dismiss() {
    const CrewLock lock(mutex_);
    is_dismissed_ = true;
    posted_.notify_all();
  }

 private:
  void help() {
    runtime::heap::begin_helping();
    CrewLock lock(mutex_);
    for (bool is_welcome = true; is_welcome && !is_dismissed_;) {
      if (next_ == end_) {
        posted_.wait_until(lock, kNever);
        continue;
      }
      const Deadline began = Clock::now();
      const Duration others_before = runtime::time_given_to_others();
      do_piece(lock);
      is_welcome = !runtime::heap::is_tight() && runtime::time_given_to_others() - others_before <=
                                                     kBusyShare * (Clock::now() - began);
    }
    helpers_[runtime::worker_number()].reset();
    ++vacancies_;
  }

  void do_piece(CrewLock& lock) WITHOUT_LOCK_CHECKS {
    const std::size_t piece = next_++;
    recruit();
    ++running_;
    lock.unlock();
    try {
      const bool wants_more = (*work_)(piece);
      lock.lock();
      end_ = wants_more ? end_ : next_;
    } catch (...) {
      lock.lock();
      fail();
    }
    if (--running_ == 0) {
      finished_.notify_one();
    }
  }

  void recruit() REQUIRES_LOCK(mutex_) {
    if (runtime::heap::is_tight()) {
      return;
    }
    for (std::size_t worker = 0, wanted = end_ - next_;
         worker < helpers_.size() && wanted != 0 && vacancies_ != 0; ++worker) {
      if (worker == leader_ || helpers_[worker] || !runtime::is_idle(worker)) {
        continue;
      }
      try {
        helpers_[worker] =
            runtime::spawn_on(worker, [board = shared_from_this()] { board->help(); });
      } catch (const std::system_error&) {
        return;  // No room for a stack. Those already here do the work.
      }
      --vacancies_;
      --wanted;
    }
  }

  // Call while handling the exception.
  void fail() REQUIRES_LOCK(mutex_) {
    if (error_) {
      return;
    }
    error_ = std::current_exception();
    end_ = next_;
    for (const auto& helper : helpers_) {
      if (helper) {
        helper->interrupt({sqlstate::kQueryCanceled, "another part of the query failed"});
      }
    }
  }

  const unsigned leader_ = runtime::worker_number();

  runtime::Mutex mutex_;
  runtime::ConditionVariable posted_;
  runtime::ConditionVariable finished_;
  std::vector<std::shared_ptr<runtime::Task>> helpers_ GUARDED_BY_LOCK(mutex_){
      runtime::worker_count()};  // By worker.
  unsigned vacancies_ GUARDED_BY_LOCK(mutex_);
  const Work* work_ GUARDED_BY_LOCK(mutex_) = nullptr;
  std::size_t next_ GUARDED_BY_LOCK(mutex_) = 0;
  std::size_t end_ GUARDED_BY_LOCK(mutex_) = 0;
  std::size_t running_ GUARDED_BY_LOCK(mutex_) = 0;
  std::exception_ptr error_ GUARDED_BY_LOCK(mutex_);
  bool is_dismissed_ GUARDED_BY_LOCK(mutex_) = false;
};

Crew::Crew(unsigned most_helpers) : board_(std::make_shared<Board>(most_helpers)) {}
Crew::~Crew() { board_->dismiss(); }

std::size_t Crew::run(std::size_t first, std::size_t end, Work work) {
  return board_->lead(first, end, work);
}

}  // namespace baton::sql::exec
