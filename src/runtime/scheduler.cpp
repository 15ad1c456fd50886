#include "runtime/scheduler.h"

#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "runtime/worker.h"

namespace baton::runtime {
namespace {

constexpr int kWorkerNiceness = 5;

// Linux lets a waking thread preempt at once only a thread with a longer time slice than its own,
// and the default is under 3 ms. So the log's threads, and the kernel's own that finish a sync, do
// not wait out a worker's turn. Kernels before 6.12 ignore the slice.
constexpr std::uint64_t kWorkerSliceNanoseconds = 4'000'000;

// The kernel's struct sched_attr, which glibc 2.36 does not declare.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime = 0;
  std::uint64_t deadline = 0;
  std::uint64_t period = 0;
};

void run_worker(Worker& worker) {
  pthread_setname_np(pthread_self(), fmt::format("worker-{}", worker.index()).c_str());
  // On Linux, priority belongs to the thread.
  const SchedulingAttributes attributes{.nice = getpriority(PRIO_PROCESS, 0) + kWorkerNiceness,
                                        .runtime = kWorkerSliceNanoseconds};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
  worker.run();
}

}  // namespace

Scheduler::Scheduler(unsigned workers) {
  CHECK(workers > 0, "a scheduler needs a worker");
  // This also sets up spdlog, where ThreadSanitizer cannot see its locking, before workers log.
  spdlog::debug("starting {} workers", workers);
  for (unsigned index = 0; index < workers; ++index) {
    workers_.push_back(std::make_shared<Worker>(index));
  }
  for (const auto& worker : workers_) {
    threads_.emplace_back(run_worker, std::ref(*worker));
  }
}

Scheduler::~Scheduler() {
  for (const auto& worker : workers_) {
    worker->stop();
  }
}

std::shared_ptr<Task> Scheduler::spawn(absl::AnyInvocable<void()> body) {
  const auto& worker = *std::ranges::min_element(workers_, {}, &Worker::fiber_count);
  auto fiber = std::make_shared<Fiber>(worker, std::move(body));
  worker->adopt(fiber);
  return fiber;
}

}  // namespace baton::runtime
