#include "runtime/idle_workers.h"

#include <utility>

#include "runtime/worker.h"

namespace baton::runtime {

unsigned worker_count() {
  return Worker::current() != nullptr ? Worker::current()->siblings.size() : 1;
}

unsigned worker_number() { return Worker::current() != nullptr ? Worker::current()->index() : 0; }

bool is_on_worker() { return Fiber::running() != nullptr; }

void stay_awake(Duration duration) {
  Worker::current()->stay_awake(can_spare_core_to_poll() ? duration : Duration::zero());
}

bool is_idle(unsigned worker) { return Worker::current()->siblings[worker]->is_asleep(); }

std::shared_ptr<Task> spawn_on(unsigned worker, absl::AnyInvocable<void()> body) {
  const std::shared_ptr<Worker>& chosen = Worker::current()->siblings[worker];
  auto fiber = std::make_shared<Fiber>(chosen, std::move(body));
  fiber->worked = kLongWork;
  chosen->adopt(fiber);
  return fiber;
}

Duration time_given_to_others() {
  return Worker::current()->busy_time() - Fiber::running()->run_time;
}

}  // namespace baton::runtime
