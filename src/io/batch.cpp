#include "io/batch.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <mutex>

#include "io/long_wait.h"
#include "io/queue.h"
#include "runtime/fiber.h"
#include "runtime/worker.h"

namespace baton::io {
namespace {

// Making a thread's queue is not worth it for fewer.
constexpr std::size_t kFewestQueuedWrites = 3;

Asker asker_of(const Request& request) {
  return std::max(asker_of_caller(),
                  request.to_write != nullptr ? Asker::kLongWork : Asker::kShortWork);
}

}  // namespace

Reads::Reads(std::vector<Request> requests, Need need, OnRead on_read) {
  if (!requests.empty()) {
    Queue& queue = Queue::of_this_thread();
    state_ = std::make_shared<BatchState>();
    state_->queue = &queue;
    state_->asker = asker_of(requests.front());
    const runtime::Fiber* fiber = runtime::Fiber::running();
    state_->is_hurried =
        fiber == nullptr || !fiber->is_unhurried || state_->asker != Asker::kShortWork;
    state_->is_urgent =
        fiber != nullptr && fiber->holds_locks && state_->asker == Asker::kShortWork;
    state_->goes_first = state_->is_urgent;
    if (fiber != nullptr && state_->asker == Asker::kLongWork) {
      // A short report keeps its place from read to read, and for its reading ahead. Otherwise
      // those that read often, or have queued for memory, would do all the waiting.
      const bool keeps_place =
          fiber->kind() == runtime::Work::kMiddle && fiber->request_began != kNever;
      state_->waits_since = keeps_place ? fiber->request_began : fiber->worker().now();
      need = keeps_place ? Need::kNow : need;
    }
    state_->requests = std::move(requests);
    state_->on_done = std::move(on_read);
    queue.add(state_, need);
  }
}

Reads& Reads::operator=(Reads&& other) noexcept {
  state_.swap(other.state_);
  return *this;
}

Reads::~Reads() {
  if (state_) {
    const std::scoped_lock lock(state_->lock);
    state_->abandoned = true;
    state_->on_done = nullptr;
  }
}

void Reads::wait(runtime::Interruptible interruptible) {
  if (!state_ || state_->queue != &Queue::of_this_thread()) {
    return;
  }
  runtime::Fiber* fiber = runtime::Fiber::running();
  if (fiber == nullptr) {
    while (!state_->is_done()) {
      Queue::of_this_thread().block();
    }
    return;
  }
  state_->waiter = fiber;
  const absl::Cleanup leaves = [this] { state_->waiter = nullptr; };
  const Deadline deaf_until =
      interruptible == runtime::Interruptible::kYes ? after(kLongestOrdinaryWait) : kNever;
  for (bool listens = false; !state_->is_done();) {
    if (listens) {
      fiber->check_interrupt();
    }
    fiber->park_until(listens ? kNever : deaf_until);
    listens = !state_->is_done() && Clock::now() >= deaf_until;
  }
}

// What the kernel's queue could not write is written again directly, which waits for room on a full
// disk and names any other cause.
void write_all(std::span<const Request> requests) {
  std::vector<bool> written(requests.size());
  if (requests.size() >= kFewestQueuedWrites) {
    Reads({requests.begin(), requests.end()}, Need::kNow,
          [&](std::size_t index, std::string_view bytes) { written[index] = !bytes.empty(); })
        .wait(runtime::Interruptible::kNo);
  }
  for (std::size_t index = 0; index < requests.size(); ++index) {
    if (const Request& request = requests[index]; !written[index]) {
      request.file->write(request.offset, {request.to_write, request.bytes});
    }
  }
}

}  // namespace baton::io
