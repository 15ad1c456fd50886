// The threads that make blocking calls for fibers. They start on demand and end when idle.

#include <condition_variable>
#include <deque>
#include <exception>
#include <mutex>
#include <thread>

#include "runtime/fiber.h"
#include "runtime/stoppable.h"
#include "runtime/task.h"
#include "runtime/thread.h"

namespace baton::runtime {
namespace {

constexpr std::size_t kMaxThreads = 64;
constexpr Duration kIdleLifetime = std::chrono::seconds(10);

struct Job {
  const std::function<void()>& call;
  std::shared_ptr<Task> caller;
  std::exception_ptr error;
  std::atomic<bool> done = false;
  std::atomic<bool> should_stop = false;

  bool is_done() const { return done.load(std::memory_order_acquire); }
  void await() const {
    while (!is_done()) {
      Task::current().park_until(kNever);
    }
  }
};

thread_local constinit const Job* running_job = nullptr;

class Pool {
 public:
  void submit(Job& job) {
    std::unique_lock lock(mutex_);
    if (jobs_.size() >= idle_ && threads_ < kMaxThreads) {
      std::thread(&Pool::serve, this).detach();
      ++threads_;
    }
    jobs_.push_back(&job);
    lock.unlock();
    work_.notify_one();
  }

  // Returns false if a thread has taken it already.
  bool withdraw(Job& job) {
    const std::scoped_lock lock(mutex_);
    return std::erase(jobs_, &job) != 0;
  }

 private:
  void serve() {
    describe_thread("blocking");
    while (Job* job = take()) {
      running_job = job;
      try {
        job->call();
      } catch (...) {
        job->error = std::current_exception();
      }
      running_job = nullptr;
      const std::shared_ptr<Task> caller = std::move(job->caller);
      job->done.store(true, std::memory_order_release);
      caller->unpark();
    }
  }

  Job* take() {
    std::unique_lock lock(mutex_);
    ++idle_;
    const bool found = work_.wait_for(lock, kIdleLifetime, [&] { return !jobs_.empty(); });
    --idle_;
    if (!found) {
      --threads_;
      return nullptr;
    }
    Job* job = jobs_.front();
    jobs_.pop_front();
    return job;
  }

  std::mutex mutex_;
  std::condition_variable work_;
  std::deque<Job*> jobs_;  // At most one for each fiber.
  std::size_t threads_ = 0;
  std::size_t idle_ = 0;
};

}  // namespace

void run_blocking(const std::function<void()>& call) {
  Fiber* fiber = Fiber::running();
  if (fiber == nullptr) {
    call();
    return;
  }
  static Pool& pool = *new Pool;  // Never destroyed, since its threads outlive main().
  Job job{.call = call, .caller = fiber->shared_from_this()};
  pool.submit(job);
  job.await();
  if (job.error) {
    std::rethrow_exception(job.error);
  }
}

void run_stoppable(const std::function<void()>& call) {
  static Pool& pool = *new Pool;
  Task& task = Task::current();
  Job job{.call = call, .caller = task.shared_from_this()};
  pool.submit(job);
  try {
    for (task.check_interrupt(); !job.is_done(); task.check_interrupt()) {
      task.park_until(kNever);
    }
  } catch (...) {
    job.should_stop = true;
    if (!pool.withdraw(job)) {
      job.await();
    }
    throw;
  }
  if (job.error) {
    std::rethrow_exception(job.error);
  }
}

bool is_told_to_stop() {
  return running_job != nullptr && running_job->should_stop.load(std::memory_order_relaxed);
}

}  // namespace baton::runtime
