#include "runtime/scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "runtime/worker.h"

namespace baton::runtime {
namespace {

void run_worker(Worker& worker, Pinned pinned) {
  describe_thread(fmt::format("worker-{}", worker.index()).c_str(), Priority::kQueries);
  if (pinned == Pinned::kYes) {
    pin_thread(worker.index());
  }
  worker.run();
}

}  // namespace

Scheduler::Scheduler(unsigned workers, Pinned pinned) {
  CHECK(workers > 0, "a scheduler needs a worker");
  // This also sets up spdlog, where ThreadSanitizer cannot see its locking, before workers log.
  spdlog::debug("starting {} workers", workers);
  for (unsigned index = 0; index < workers; ++index) {
    workers_.push_back(std::make_shared<Worker>(index));
  }
  for (const auto& worker : workers_) {
    worker->siblings = workers_;
    threads_.emplace_back(run_worker, std::ref(*worker), pinned);
  }
}

Scheduler::Scheduler(const char* name, Priority priority) : workers_{std::make_shared<Worker>(0)} {
  workers_.front()->siblings = workers_;
  threads_.emplace_back([name, priority, &worker = *workers_.front()] {
    describe_thread(name, priority);
    worker.run();
  });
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
