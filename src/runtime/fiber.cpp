#include "runtime/fiber.h"

#include <exception>
#include <utility>

#include "base/check.h"
#include "runtime/lock_holders.h"
#include "runtime/worker.h"

namespace baton::runtime {
namespace {

void run_body(void* argument) {
  // Moved here so that what it captured is destroyed on the fiber, where destructors may wait.
  auto body = std::move(*static_cast<absl::AnyInvocable<void()>*>(argument));
  try {
    body();
  } catch (const std::exception& error) {
    FATAL("a fiber ended with an exception: {}", error.what());
  }
}

}  // namespace

Fiber::Fiber(std::shared_ptr<Worker> worker, absl::AnyInvocable<void()> body)
    : worker_(std::move(worker)), body_(std::move(body)), context_(&run_body, &body_) {}

bool Fiber::resume() {
  running_ = this;
  heap::enter(heap_account);
  context_.resume();
  heap::leave();
  running_ = nullptr;
  return !context_.finished();
}

void Fiber::block(Deadline deadline) {
  worker_->wake_by(*this, deadline);
  const AdmissionQueue::Parked parked(worker_->admission_queue(), *this);
  const bool is_next = std::exchange(expects_turn, false);
  if (!is_next && !holds_awaited_locks()) [[likely]] {
    return suspend();
  }
  // A distant client's turnaround is not worth a core.
  constexpr Duration kLongestForMessage = std::chrono::microseconds(300);
  const Vigils::For what = is_next ? Vigils::For::kTurn : Vigils::For::kMessage;
  const Deadline began = Clock::now();
  worker_->vigils().begin(what, began + (is_next          ? kLongestForTurn
                                         : waits_briefly_ ? kLongestForMessage
                                                          : Duration::zero()));
  suspend();
  worker_->vigils().end(what);
  if (!is_next) {
    waits_briefly_ = worker_->now() < began + 2 * kLongestForMessage;
  }
}

bool Fiber::make_runnable(Turn new_turn) {
  turn = new_turn;
  return worker_->submit(*this);
}

void Fiber::signal() { worker_->signal(); }

WaitSlot& own_wait_slot() {
  thread_local WaitSlot plain_threads = nullptr;
  return Fiber::running() != nullptr ? Fiber::running()->wait_slot : plain_threads;
}

}  // namespace baton::runtime
