#include "runtime/worker.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <span>
#include <system_error>
#include <utility>

#include "base/check.h"

namespace baton::runtime {
namespace {

// How long a busy worker goes without looking at its sockets.
constexpr Duration kPollInterval = std::chrono::microseconds(150);
constexpr Duration kPollIntervalInVigil = std::chrono::microseconds(8);
constexpr Duration kLongestRound = std::chrono::microseconds(600);
constexpr Duration kLongestUnseenBeforeNap = std::chrono::microseconds(60);
// More time than this between yield points mostly means that the system gave the core to another
// thread, which must not make a request look costly, or yield while it holds a hot lock.
constexpr Duration kLongestStep = std::chrono::microseconds(100);
constexpr int kLongestNapMilliseconds = 1;
constexpr int kWaitingRoomMilliseconds = 5;  // Memory is freed without notice.

// From a fiber's waking to its running.
constexpr WaitEvent kWorkerQueue{"CPU", "WorkerQueue"};
constexpr WaitEvent kCostlyWorkerQueue{"CPU", "CostlyWorkerQueue"};

Descriptor opened(int fd) {
  if (fd < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot start a worker");
  }
  return Descriptor(fd);
}

bool add_to_epoll(const Descriptor& epoll, int fd, std::uint32_t events, Watch* watch) {
  epoll_event event{.events = events | EPOLLET, .data = {.ptr = watch}};
  return epoll_ctl(epoll.get(), EPOLL_CTL_ADD, fd, &event) == 0;
}

void mark_ready(Watch::Side& side) {
  side.ready = true;
  if (side.waiter != nullptr) {
    side.waiter->unpark();
  }
}

void report(Watch& watch, std::uint32_t events) {
  const bool hung_up = (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  if (hung_up || (events & EPOLLIN) != 0) {
    mark_ready(watch.in);
  }
  if (hung_up || (events & EPOLLOUT) != 0) {
    mark_ready(watch.out);
  }
  if (hung_up && !std::exchange(watch.hung_up, true) && watch.on_hang_up) {
    watch.on_hang_up();
  }
}

}  // namespace

Worker::Worker(unsigned index)
    : index_(index),
      epoll_(opened(epoll_create1(EPOLL_CLOEXEC))),
      nap_epoll_(opened(epoll_create1(EPOLL_CLOEXEC))),
      doorbell_(opened(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))),
      alarm_(opened(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK))) {
  // Edge-triggered, so each write or expiry is reported and neither ever needs to be read.
  for (const Descriptor* epoll : {&epoll_, &nap_epoll_}) {
    CHECK(add_to_epoll(*epoll, doorbell_.get(), EPOLLIN, nullptr) &&
              add_to_epoll(*epoll, alarm_.get(), EPOLLIN, nullptr),
          "cannot watch a worker's wake-ups");
  }
}

void Worker::run() {
  current_ = this;
  now_ = Clock::now();
  while (!stopping_.load() || fiber_count_.load() != 0) {
    take_inbox();
    fire_timers(now_);
    if (!ready_.has_urgent()) {
      gather();
    }
    if (!admission_queue_.is_empty()) [[unlikely]] {
      admission_queue_.let_in(now_);
    }
    if (ready_.empty()) {
      sleep();
      begin_round();
    } else {
      run_one();
    }
  }
  current_ = nullptr;
}

// Looks at the disk and the sockets, if it is time to.
void Worker::gather() {
  using enum Poller::Next;
  const bool is_in_round = left_in_round_ > 0 && now_ < round_ends_at_;
  const Poller::Next next = !ready_.empty()     ? (is_in_round ? kRestOfRound : kFiber)
                            : rhythm_.is_kept() ? kNap
                                                : kSleep;
  if (poller_ != nullptr && poller_->poll(now_, next)) {
    now_ = Clock::now();
  }
  if (next == kRestOfRound || ready_.empty()) {
    return;
  }
  if (now_ - last_poll_ >= (vigils_.await_message(now_) ? kPollIntervalInVigil
                            : rhythm_.allows_rounds()   ? kLongestRound
                                                        : kPollInterval)) {
    poll(0);
  }
  begin_round();
}

void Worker::begin_round() {
  left_in_round_ = rhythm_.allows_rounds() ? ready_.count(Work::kFresh) : 0;
  round_ends_at_ = now_ + kLongestRound;
}

void Worker::run_one() {
  Fiber& fiber = ready_.pop();
  if (const Fiber* next = ready_.likely_next()) {
    next->prefetch();
  }
  const Work kind = fiber.kind();
  left_in_round_ -= kind == Work::kFresh && left_in_round_ > 0 ? 1 : 0;
  if (fiber.woken_at != kNever) {
    note_wait(kind == Work::kFresh ? kWorkerQueue : kCostlyWorkerQueue,
              now_ - std::exchange(fiber.woken_at, kNever));
  }
  counted_until_ = now_;
  slice_ends_at_ = fiber.worked + kTimeSlice;
  const bool ended = !fiber.resume();
  const Deadline started = std::exchange(now_, Clock::now());
  busy_time_ += now_ - started;
  fiber.run_time += now_ - started;
  ready_.charge(kind, now_ - started);
  if (ended) {
    cancel_timer(fiber);
    fiber.keep_alive.reset();
    --fiber_count_;
  } else if (std::exchange(yielded_, false)) {
    ready_.push(fiber);
  }
}

void Worker::stop() {
  stopping_.store(true);
  signal();
}

void Worker::adopt(std::shared_ptr<Fiber> fiber) {
  ++fiber_count_;
  Fiber& adopted = *fiber;
  adopted.keep_alive = std::move(fiber);
  if (submit(adopted)) {
    signal();
  }
}

bool Worker::submit(Fiber& fiber) {
  fiber.woken_at = current_ == this ? now_ : Clock::now();
  if (current_ == this) {
    ready_.push(fiber);
    return false;
  }
  fiber.next_in_inbox = inbox_.load(std::memory_order_relaxed);
  while (!inbox_.compare_exchange_weak(fiber.next_in_inbox, &fiber)) {
  }
  return asleep_.load() && asleep_.exchange(false);
}

void Worker::signal() { eventfd_write(doorbell_.get(), 1); }

void Worker::take_inbox() {
  if (inbox_.load(std::memory_order_relaxed) == nullptr) {
    return;
  }
  Fiber* oldest = nullptr;
  for (Fiber* fiber = inbox_.exchange(nullptr); fiber != nullptr;) {
    Fiber* older = std::exchange(fiber->next_in_inbox, oldest);
    oldest = std::exchange(fiber, older);
  }
  for (; oldest != nullptr; oldest = oldest->next_in_inbox) {
    ready_.push(*oldest);
  }
}

// Most waits end long before their deadline, so a timer is left in place and moved only to an
// earlier time. When a stale one fires, its fiber finds nothing changed and parks again.
void Worker::wake_by(Fiber& fiber, Deadline deadline) {
  if (deadline < fiber.timer) {
    cancel_timer(fiber);
    fiber.timer = deadline;
    timers_.insert(fiber);
  }
}

void Worker::cancel_timer(Fiber& fiber) {
  if (fiber.timer != kNever) {
    timers_.erase(timers_.iterator_to(fiber));
    fiber.timer = kNever;
  }
}

void Worker::fire_timers(Deadline now) {
  while (!timers_.empty() && timers_.begin()->timer <= now) {
    Fiber& fiber = *timers_.begin();
    cancel_timer(fiber);
    fiber.unpark();
  }
}

void Worker::yield(Fiber& fiber) {
  yielded_ = true;
  fiber.suspend();
}

void Worker::yield_if_due(Fiber& fiber) {
  const Deadline now = Clock::now();
  fiber.worked += std::min(now - std::exchange(counted_until_, now), kLongestStep);
  if (fiber.worked >= slice_ends_at_) {
    yield(fiber);
  } else if (fiber.kind() != Work::kFresh) {
    take_inbox();
    if (ready_.has_urgent()) {
      yield(fiber);
    }
  }
}

// It queues as one of them, so as not to lose its own place.
void Worker::yield_to_holders(Fiber& fiber) {
  take_inbox();
  fire_timers(Clock::now());
  if (ready_.has_holders()) {
    const bool held = std::exchange(fiber.holds_locks, true);
    yield(fiber);
    fiber.holds_locks = held;
  }
}

bool Worker::watch(int fd, Watch& watch) {
  return add_to_epoll(epoll_, fd, EPOLLIN | EPOLLOUT | EPOLLRDHUP, &watch);
}

void Worker::unwatch(int fd) { epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr); }

int Worker::attach(Poller& poller) {
  CHECK(poller_ == nullptr, "a worker has two pollers");
  poller_ = &poller;
  return doorbell_.get();
}

int attach_to_worker(Poller& poller) {
  return Worker::current() != nullptr ? Worker::current()->attach(poller) : -1;
}

void Worker::sleep() {
  if (now_ < awake_until_ || vigils_.forbid_sleep(now_)) {
    return poll(0);
  }
  // Requests that came during the round can still make the next batch.
  if (rhythm_.is_kept() && now_ - last_poll_ > kLongestUnseenBeforeNap) {
    return poll(0);
  }
  if (alarm_at_ <= now_) {
    alarm_at_ = kNever;
  }
  if (!timers_.empty() && timers_.begin()->timer < alarm_at_) {
    alarm_at_ = timers_.begin()->timer;
    const itimerspec setting{.it_value = to_timespec(alarm_at_.time_since_epoch())};
    timerfd_settime(alarm_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  }
  asleep_.store(true);
  if (inbox_.load() == nullptr) {
    rhythm_.is_kept() ? nap() : poll(admission_queue_.is_empty() ? -1 : kWaitingRoomMilliseconds);
  }
  asleep_.store(false, std::memory_order_relaxed);
}

// Sleeps without listening to sockets, and looks at them afterwards.
void Worker::nap() {
  std::array<epoll_event, 2> events;
  epoll_wait(nap_epoll_.get(), events.data(), events.size(), kLongestNapMilliseconds);
  asleep_.store(false, std::memory_order_relaxed);
  take_inbox();  // Replies go first, so that their clients work meanwhile.
  poll(0);
}

void Worker::poll(int timeout_ms) {
  std::array<epoll_event, 256> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), timeout_ms);
  CHECK(count >= 0 || errno == EINTR, "epoll_wait failed with error {}", errno);
  last_poll_ = now_ = Clock::now();
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    if (event.data.ptr != nullptr) {
      report(*static_cast<Watch*>(event.data.ptr), event.events);
    }
  }
}

}  // namespace baton::runtime
