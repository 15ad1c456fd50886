#include "runtime/crowded_watermark.h"

#include <absl/cleanup/cleanup.h>

#include <mutex>
#include <span>

#include "runtime/worker.h"

namespace baton::runtime {

CrowdedWatermark::Line& CrowdedWatermark::own_line() {
  const Worker* worker = Worker::current();
  if (worker == nullptr || worker->index() >= lines_.size()) {
    return others_;
  }
  if (worker->index() >= lines_used_) {
    const std::scoped_lock guard(lock_);
    lines_used_ = std::max<std::size_t>(lines_used_, worker->index() + 1);
  }
  return lines_[worker->index()];
}

void CrowdedWatermark::advance(std::uint64_t value) {
  WakeBatch batch;
  const std::scoped_lock advancing(lock_);
  if (value <= value_.load()) {
    return;
  }
  value_.store(value);
  for (Line& line : std::span(lines_).first(lines_used_)) {
    const std::scoped_lock guard(line.lock);
    if (line.has_any_through(value)) {
      line.wake_first(batch, Turn::kNext);
    }
  }
  const std::scoped_lock guard(others_.lock);
  others_.wake_through(value, batch);
}

bool CrowdedWatermark::wait(std::uint64_t target, Deadline deadline, Interruptible interruptible) {
  Line& line = own_line();
  WaitList::Waiter waiter{.rank = target};
  {
    const std::scoped_lock guard(line.lock);
    if (value() >= target) {
      return true;
    }
    line.add(waiter);
  }
  if (Fiber* fiber = Fiber::running(); fiber != nullptr && fiber->holds_awaited_locks()) {
    fiber->worker().leisure().note_held_up_lock(fiber->worker().now());
  }
  const absl::Cleanup passes_on = [&] {
    WakeBatch batch;
    const std::scoped_lock guard(line.lock);
    line.wake_through(value(), batch);
  };
  line.wait(waiter, deadline, interruptible);
  return value() >= target;
}

}  // namespace baton::runtime
