#include "runtime/task.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "runtime/descriptor.h"
#include "runtime/fiber.h"
#include "runtime/heap_growth.h"
#include "runtime/interrupts.h"
#include "runtime/lock_holders.h"
#include "runtime/worker.h"

namespace baton::runtime {
namespace {

class ThreadTask final : public Task {
  void block(Deadline deadline) override {
    const timespec until = to_timespec(deadline.time_since_epoch());
    syscall(SYS_futex, &state_, FUTEX_WAIT_BITSET_PRIVATE, kParked,
            deadline == kNever ? nullptr : &until, nullptr, FUTEX_BITSET_MATCH_ANY);
  }
  bool make_runnable(Turn /*turn*/) override { return true; }
  void signal() override { syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, 1); }
};

}  // namespace

Task& Task::current() {
  if (Fiber* fiber = Fiber::running()) {
    return *fiber;
  }
  thread_local const auto task = std::make_shared<ThreadTask>();
  return *task;
}

void Task::park_until(Deadline deadline) {
  if (defers_interrupts()) [[unlikely]] {
    deadline = std::min(deadline, deferred_until_);
  }
  for (Timeout* timeout : timeouts_) {
    if (timeout->deadline_ < deadline && !timeout->noticed_) {
      deadline = timeout->deadline_;
      timeout->noticed_ = Clock::now() >= deadline;
    }
  }
  State expected = kRunning;
  if (state_.compare_exchange_strong(expected, kParked)) {
    block(deadline);
  }
  state_.exchange(kRunning);
}

bool Task::notify(Turn turn) {
  return state_.exchange(kNotified) == kParked && make_runnable(turn);
}

void Task::unpark(Turn turn) {
  if (notify(turn)) {
    signal();
  }
}

void Task::interrupt(SqlError error) {
  auto pending = std::make_unique<SqlError>(std::move(error));
  {
    const std::scoped_lock lock(interrupt_lock_);
    if (!interrupt_ || !interrupt_->ends_session) {
      interrupt_.swap(pending);
    }
    interrupted_.store(true, std::memory_order_release);
  }
  unpark();
}

void Task::discard_interrupt() {
  if (interrupted_.load(std::memory_order_acquire)) {
    const std::scoped_lock lock(interrupt_lock_);
    if (!interrupt_->ends_session) {
      interrupt_.reset();
      interrupted_.store(false, std::memory_order_relaxed);
    }
  }
}

bool Task::defers_interrupts() const {
  return deferred_until_ != Deadline{} && Clock::now() < deferred_until_;
}

void Task::throw_if_interrupted() {
  const Fiber* fiber = Fiber::running();
  const bool defers = defers_interrupts() || (fiber != nullptr && fiber->uncancellable > 0);
  if (interrupted_.load(std::memory_order_acquire)) {
    std::unique_lock lock(interrupt_lock_);
    if (defers && !interrupt_->ends_session) {
      return;
    }
    SqlError error = *interrupt_;
    lock.unlock();
    discard_interrupt();
    throw std::move(error);
  }
  const Deadline now = Clock::now();
  for (Timeout* timeout : timeouts_) {
    if (!defers && now >= timeout->deadline_) {
      timeout->stop();
      interrupt(timeout->make_error_());
      throw_if_interrupted();
    }
  }
}

WakeBatch::~WakeBatch() {
  for (const auto& task : to_signal_) {
    task->signal();
  }
}

void WakeBatch::unpark(Task& task, Turn turn) {
  if (task.notify(turn)) {
    to_signal_.push_back(task.shared_from_this());
  }
}

void yield_point() {
  // Or any number of tasks could each begin a result, and let the next one in.
  if (heap::is_tight()) [[unlikely]] {
    heap::take_turn_if_due();
  }
  yield_if_due();
  Task::current().check_interrupt();
}

void yield_if_due() {
  if (Fiber* fiber = Fiber::running()) {
    fiber->worker().yield_if_due(*fiber);
  }
}

void yield() {
  if (Fiber* fiber = Fiber::running()) {
    fiber->worker().yield(*fiber);
  } else {
    std::this_thread::yield();
  }
}

void note_holding_locks(bool holds) {
  if (Fiber* fiber = Fiber::running()) {
    fiber->holds_locks = holds;
  }
}

bool is_holding_locks() { return Fiber::running() != nullptr && Fiber::running()->holds_locks; }

bool holds_awaited_locks() {
  return Fiber::running() != nullptr && Fiber::running()->holds_awaited_locks();
}

void expect_turn() {
  if (Fiber* fiber = Fiber::running()) {
    fiber->expects_turn = true;
  }
}

void let_holders_pass() {
  if (Fiber* fiber = Fiber::running()) {
    fiber->worker().yield_to_holders(*fiber);
  }
}

void begin_short_work() {
  if (Fiber* fiber = Fiber::running()) {
    fiber->begin_request();
    fiber->request_began = fiber->worker().now();
    fiber->worker().rhythm().note_request(std::exchange(fiber->waited_for_batch, false));
  }
}

void begin_long_work() {
  if (Fiber* fiber = Fiber::running()) {
    fiber->worked = kBulkWork;
  }
}

BatchWait::BatchWait() {
  if (Fiber* fiber = Fiber::running()) {
    fiber->waited_for_batch = true;
    Worker& worker = fiber->worker();
    worker.rhythm().begin_wait();
    worker.leisure().note_commit(worker.now(), fiber->committed_in, worker.siblings.size());
  }
}

BatchWait::~BatchWait() {
  if (Fiber* fiber = Fiber::running()) {
    fiber->worker().rhythm().end_wait();
  }
}

Unhurried::Unhurried(bool applies) {
  if (Fiber* fiber = Fiber::running()) {
    fiber->is_unhurried = applies;
  }
}

Unhurried::~Unhurried() {
  if (Fiber* fiber = Fiber::running()) {
    fiber->is_unhurried = false;
  }
}

Uncancellable::Uncancellable() {
  if (Fiber* fiber = Fiber::running()) {
    ++fiber->uncancellable;
  }
}

Uncancellable::~Uncancellable() {
  if (Fiber* fiber = Fiber::running()) {
    --fiber->uncancellable;
  }
}

void sleep_for(Duration duration, Interruptible interruptible) {
  Task& task = Task::current();
  const Deadline deadline = after(duration);
  if (interruptible == Interruptible::kYes) {
    task.resume_interrupts();
    task.check_interrupt();
  }
  while (Clock::now() < deadline) {
    if (interruptible == Interruptible::kYes) {
      task.check_interrupt();
    }
    task.park_until(deadline);
  }
}

void Backoff::pause() {
  constexpr int kSpins = 64;
  constexpr int kYields = kSpins + 32;
  constexpr int kLongestSleepMicroseconds = 1000;
  attempts_ = std::min(attempts_ + 1, kYields + kLongestSleepMicroseconds / 10);
  if (attempts_ <= kSpins) {
    relax_cpu();
  } else if (attempts_ > kYields) {
    sleep_for(std::chrono::microseconds(10 * (attempts_ - kYields)));
  } else {
    yield();
  }
}

unsigned thread_index() {
  if (const Worker* worker = Worker::current()) {
    return worker->index();
  }
  static std::atomic<unsigned> next = allowed_cores();
  thread_local const unsigned index = next++;
  return index;
}

unsigned allowed_cores() {
  cpu_set_t cores;
  CHECK(sched_getaffinity(0, sizeof cores, &cores) == 0, "cannot read the CPU affinity");
  return CPU_COUNT(&cores);
}

}  // namespace baton::runtime
