#include "runtime/sync.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace baton::runtime {

// Log positions are mostly awaited in rising order, so the search from the back is short.
void WaitList::add(Waiter& waiter) {
  const auto ahead = std::find_if(waiters_.rbegin(), waiters_.rend(),
                                  [&](const Waiter& other) { return other.rank <= waiter.rank; });
  waiters_.insert(ahead.base(), waiter);
}

bool WaitList::wake_first(WakeBatch& batch, Turn turn) {
  if (waiters_.empty()) {
    return false;
  }
  Task& task = waiters_.front().task;
  waiters_.pop_front();
  batch.unpark(task, turn);
  return true;
}

void WaitList::wake_through(std::uint64_t rank, WakeBatch& batch) {
  while (has_any_through(rank)) {
    wake_first(batch);
  }
}

void WaitList::wait(Waiter& waiter, Deadline deadline, Interruptible interruptible) {
  absl::Cleanup leave = [&] {
    const std::scoped_lock guard(lock);
    if (waiter.is_linked()) {
      waiters_.erase(waiters_.iterator_to(waiter));
    }
  };
  do {
    if (interruptible == Interruptible::kYes) {
      waiter.task.check_interrupt();
    }
    waiter.task.park_until(deadline);
    const std::scoped_lock guard(lock);
    if (!waiter.is_linked()) {
      std::move(leave).Cancel();
      return;
    }
  } while (deadline == kNever || Clock::now() < deadline);
}

void PlainMutex::lock_contended() {
  constexpr int kSpins = 100;
  for (int spins = 0; spins < kSpins; ++spins) {
    relax_cpu();
    if (state_.load(std::memory_order_relaxed) == kFree && take()) {
      return;
    }
  }
  while (true) {
    WaitList::Waiter waiter;
    {
      const std::scoped_lock guard(waiters_.lock);
      if (state_.exchange(kAwaited, std::memory_order_acquire) == kFree) {
        return;
      }
      waiters_.add(waiter);
    }
    waiters_.wait(waiter, kNever, Interruptible::kNo);
  }
}

// The woken task marks the mutex as awaited again, whether or not it gets it, so those behind it
// are not forgotten.
void PlainMutex::unlock_contended() {
  WakeBatch batch;
  const std::scoped_lock guard(waiters_.lock);
  state_.store(kFree, std::memory_order_release);
  waiters_.wake_first(batch, Turn::kNext);
}

void ConditionVariable::wait_until(std::unique_lock<PlainMutex>& lock, Deadline deadline,
                                   Interruptible interruptible) {
  WaitList::Waiter waiter;
  {
    const std::scoped_lock guard(waiters_.lock);
    waiters_.add(waiter);
  }
  lock.unlock();
  const absl::Cleanup relock = [&] { lock.lock(); };
  waiters_.wait(waiter, deadline, interruptible);
}

void ConditionVariable::notify_one() {
  WakeBatch batch;
  const std::scoped_lock guard(waiters_.lock);
  waiters_.wake_first(batch);
}

void ConditionVariable::notify_all() {
  WakeBatch batch;
  const std::scoped_lock guard(waiters_.lock);
  waiters_.wake_through(0, batch);
}

void Watermark::advance(std::uint64_t value) {
  if (value <= value_.load()) {
    return;
  }
  WakeBatch batch;
  advance(value, batch);
}

void Watermark::advance(std::uint64_t value, WakeBatch& batch) {
  const std::scoped_lock guard(waiters_.lock);
  if (value > value_.load()) {
    value_.store(value);
    waiters_.wake_through(value, batch);
  }
}

bool Watermark::wait(std::uint64_t target, Deadline deadline, Interruptible interruptible) {
  if (value() >= target) {
    return true;
  }
  WaitList::Waiter waiter{.rank = target};
  {
    const std::scoped_lock guard(waiters_.lock);
    if (value() >= target) {
      return true;
    }
    waiters_.add(waiter);
  }
  waiters_.wait(waiter, deadline, interruptible);
  return value() >= target;
}

}  // namespace baton::runtime
