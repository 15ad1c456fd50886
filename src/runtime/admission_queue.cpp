#include "runtime/admission_queue.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "runtime/admission.h"
#include "runtime/heap_sizes.h"
#include "runtime/worker.h"

namespace baton::runtime {
namespace {

constexpr WaitEvent kAdmission{"IPC", "Admission"};

// New sessions count as last served this long ago, so a stream of them cannot starve the rest.
constexpr Duration kLongestHeadStart = std::chrono::seconds(5);
constexpr Duration kLongestPauseInTurn = std::chrono::milliseconds(50);
// Sessions that hold locks never wait here, and could keep the run queue long by themselves.
constexpr std::uint64_t kMostStepsUnserved = 64;

}  // namespace

std::int64_t AdmissionQueue::most_held_bytes(std::size_t workers) {
  constexpr std::size_t kOnAnyNode = 32 << 20;
  return static_cast<std::int64_t>(std::max(heap::share_of_a_worker(), kOnAnyNode / workers));
}

// Large statements are the heap's business, and so is whoever waits for it.
AdmissionQueue::Parked::Parked(AdmissionQueue& room, Fiber& fiber) : room_(room) {
  constexpr std::int64_t kMostOfAShortRequest = 256 << 10;
  const WaitEvent* event = fiber.wait_slot.load(std::memory_order_relaxed);
  const WaitEvent wait = event != nullptr ? *event : WaitEvent{};
  const bool is_reading = wait.name == "DataFileRead";
  fiber.may_read = fiber.may_read || is_reading;
  const bool is_session = fiber.admitted_at != Deadline{};
  if (!is_session || wait.type == "Client" || event == &kAdmission || fiber.kind() >= Work::kLong) {
    return;
  }
  const int costly = fiber.kind() == Work::kMiddle ? 1 : 0;
  if (wait.name == "QueryMemory") {
    room_.costly_awaiting_memory_ += awaits_memory_ = costly;
    return;
  }
  room_.costly_reading_ += costly_reads_ = is_reading ? costly : 0;
  reads_ = is_reading ? 1 : 0;
  bytes_ = std::clamp<std::int64_t>(fiber.heap_account.held + heap::detail::tally.net, 0,
                                    kMostOfAShortRequest);
  room_.reading_ += reads_;
  room_.held_bytes_ += bytes_;
}

bool AdmissionQueue::is_out_of_memory() const {
  return heap::is_tight() && held_bytes_ > most_held_bytes(Worker::current()->siblings.size());
}

// While there is a line, each count stays just around its limit, so this goes by half of that.
bool AdmissionQueue::is_short_only_of_reads(Work kind) const {
  return reading_ >= kMostReading / 2 && reading_ < kMostReadingAtAll &&
         ready_.count(kind) < kMostReady / 2 && !is_out_of_memory();
}

// When scans are what a disk is short of, they fill the heap, and the next ones wait for that. If
// their sessions' other requests went on freely, nearly every session would soon be in that wait,
// and each scan would take seconds. Here the wait is spread over all their requests.
bool AdmissionQueue::awaits_readers_memory(Work kind, Deadline now) const {
  constexpr int kFew = 2;
  constexpr Duration kLongestPause = std::chrono::milliseconds(50);
  return kind != Work::kFresh && costly_awaiting_memory_ >= kFew && costly_reading_ >= kFew &&
         now < last_costly_admitted_ + kLongestPause;
}

bool AdmissionQueue::try_pass(Fiber& fiber, Deadline now) {
  const Work kind = fiber.kind();
  if (awaits_readers_memory(kind, now)) [[unlikely]] {
    return false;
  }
  if (!fiber.may_read && is_short_only_of_reads(kind)) [[unlikely]] {
    fiber.left_in_turn = 0;
  } else if (is_used_up()) [[unlikely]] {
    if (fiber.tried_in != shortage_) {
      return false;
    }
  } else if (fiber.left_in_turn > 0 && kind == Work::kFresh &&
             now < fiber.admitted_at + kLongestPauseInTurn && ready_.count(kind) < 3 * kMostReady) {
    --fiber.left_in_turn;
  } else if (!line_of(kind).empty() || ready_.count(kind) >= kMostReady) {
    return false;
  }
  fiber.admitted_at = now;
  fiber.may_read = false;
  last_costly_admitted_ = kind != Work::kFresh ? now : last_costly_admitted_;
  return true;
}

void AdmissionQueue::wait(Fiber& fiber, Deadline now) {
  Waiter waiter{.fiber = fiber,
                .kind = fiber.kind(),
                .rank = std::max(fiber.admitted_at, now - kLongestHeadStart),
                .arrived = now};
  if (waiter.rank != fiber.admitted_at) {
    quiet_ones_of(waiter.kind).push_back(waiter);
  }
  line_of(waiter.kind).insert(waiter);
  by_arrival_.push_back(waiter);
  const absl::Cleanup leaves = [&] { remove(waiter); };
  const Waiting waiting(kAdmission);
  while (waiter.is_waiting) {
    fiber.check_interrupt();
    fiber.park_until(kNever);
  }
}

void AdmissionQueue::remove(Waiter& waiter) {
  if (std::exchange(waiter.is_waiting, false)) {
    line_of(waiter.kind).erase(Line::s_iterator_to(waiter));
    by_arrival_.erase(by_arrival_.iterator_to(waiter));
    if (static_cast<QuietHook&>(waiter).is_linked()) {
      quiet_ones_of(waiter.kind).erase(QuietOnes::s_iterator_to(waiter));
    }
  }
}

// A head start passes nobody who has waited for longer than it is. In so slow a line, the last of
// the new and quiet sessions to come gets a share of the turns.
AdmissionQueue::Waiter& AdmissionQueue::choose(Work kind, Deadline now) {
  constexpr std::uint64_t kOneTurnIn = 3;  // Odd, since the two lines may alternate.
  Waiter& first = *line_of(kind).begin();
  QuietOnes& quiet = quiet_ones_of(kind);
  const bool is_late = first.arrived < now - kLongestHeadStart;
  return is_late && !quiet.empty() && late_turns_++ % kOneTurnIn == 0 ? quiet.back() : first;
}

void AdmissionQueue::admit(Waiter& waiter, Deadline now) {
  remove(waiter);
  last_admitted_ = waiter.fiber.admitted_at = now;
  last_costly_admitted_ = waiter.kind != Work::kFresh ? now : last_costly_admitted_;
  waiter.fiber.may_read = false;
  waiter.fiber.left_in_turn = kRequestsInTurn - 1;
  waiter.fiber.unpark();
}

void AdmissionQueue::let_in(Deadline now) {
  if (is_used_up()) {
    return try_one(now);
  }
  ++shortage_;
  trials_ = 0;
  const bool is_overdue = ++steps_ % kMostStepsUnserved == 0;
  for (const Work kind : {Work::kFresh, Work::kMiddle}) {
    if (!line_of(kind).empty() && (is_overdue || ready_.count(kind) < kMostReady) &&
        !awaits_readers_memory(kind, now)) {
      admit(choose(kind, now), now);
    }
  }
}

// What is under way may be stuck, behind a forgotten transaction or a page server that is away. So
// now and then a session is let in all the same, and goes on freely unless it gets stuck too. The
// newest request gets every other turn, since whoever comes to put things right is among the last.
void AdmissionQueue::try_one(Deadline now) {
  constexpr Duration kFirstPause = std::chrono::milliseconds(50);
  constexpr int kMostDoublings = 3;
  if (now >= last_admitted_ + kFirstPause * (1 << std::min(trials_ / 4, kMostDoublings))) {
    Waiter& waiter = trials_++ % 2 == 0 ? by_arrival_.back() : by_arrival_.front();
    waiter.fiber.tried_in = shortage_;
    admit(waiter, now);
  }
}

bool try_admission() {
  Fiber* fiber = Fiber::running();
  return fiber == nullptr ||
         fiber->worker().admission_queue().try_pass(*fiber, fiber->worker().now());
}

void await_admission() {
  if (Fiber* fiber = Fiber::running()) {
    fiber->worker().admission_queue().wait(*fiber, fiber->worker().now());
  }
}

}  // namespace baton::runtime
