#include "runtime/fiber.h"

#include <exception>
#include <utility>

#include "base/check.h"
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
  suspend();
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
