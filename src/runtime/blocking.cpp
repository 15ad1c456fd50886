// The threads that make blocking calls for fibers. They start on demand and end when idle.

#include <condition_variable>
#include <deque>
#include <exception>
#include <mutex>
#include <thread>

#include "runtime/fiber.h"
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
};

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

 private:
  void serve() {
    describe_thread("blocking");
    while (Job* job = take()) {
      try {
        job->call();
      } catch (...) {
        job->error = std::current_exception();
      }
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
  while (!job.done.load(std::memory_order_acquire)) {
    fiber->park_until(kNever);
  }
  if (job.error) {
    std::rethrow_exception(job.error);
  }
}

}  // namespace baton::runtime
