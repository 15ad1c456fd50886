// The arrivals that cannot be left to their waiters: those have gone, or the queue is long.
#include <algorithm>

#include "pages/arrival.h"
#include "pages/borrower.h"
#include "runtime/delay.h"
#include "runtime/heap_sizes.h"

namespace baton::pages {
namespace {

constexpr Duration kBetweenLooks = std::chrono::milliseconds(5);
constexpr Duration kLongestLingering = std::chrono::minutes(5);
constexpr Duration kWaitForNextWaiter = std::chrono::seconds(1);
constexpr std::size_t kLeastRoomForQueues = 4 << 20;

}  // namespace

void Borrower::let_linger(const std::shared_ptr<Arrival>& arrival) {
  if (!arrival->over && !std::exchange(arrival->lingers, true)) {
    lingering_.push_back(arrival);
    lingering_bytes_ += arrival->queued_bytes;
    any_lingers_ = true;
  }
}

// A statement that times out again and again would otherwise never find its page.
void Borrower::leave(const std::shared_ptr<Arrival>& arrival) {
  const std::scoped_lock lock(mutex_);
  if (--arrival->waiters == 0) {
    arrival->left = Clock::now();
    lingering_.size() < most_expected() / 2 || arrival->lingers ? let_linger(arrival)
                                                                : cancel(*arrival);
  }
}

void Borrower::finish_lingering() {
  if (!any_lingers_) {
    return;
  }
  std::unique_lock lock(mutex_);
  const Deadline now = Clock::now();
  std::vector<std::shared_ptr<Arrival>> answered;
  std::size_t bytes = 0;
  std::erase_if(lingering_, [&](const std::shared_ptr<Arrival>& arrival) {
    if (arrival->has_failed() || now > arrival->asked + kLongestLingering) {
      cancel(*arrival);
    } else if (!arrival->over && arrival->is_answered()) {
      note_answer(*arrival);
      answered.push_back(arrival);
    }
    bytes += arrival->over ? 0 : arrival->queued_bytes;
    return arrival->over;
  });
  lingering_bytes_ = bytes;
  any_lingers_ = !lingering_.empty();
  lock.unlock();
  for (const std::shared_ptr<Arrival>& arrival : answered) {
    try {
      if (!stopped_ && has_log_for(*arrival->loan, Deadline{})) {
        check_history(*arrival->loan);
        if (Frame* const frame = install(*arrival, Form::kAny)) {
          frame->unlatch();
        }
      }
    } catch (const SqlError&) {  // Any waiter finds that out for itself.
      give_up(*arrival);
    }
  }
}

// Null if the queues fit.
std::shared_ptr<Borrower::Arrival> Borrower::find_overlong(std::size_t room) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<Arrival> longest;
  std::size_t bytes = 0;
  for (const std::shared_ptr<Arrival>& arrival : lingering_) {
    if (!arrival->over) {
      bytes += arrival->queued_bytes;
      longest = longest && longest->queued_bytes >= arrival->queued_bytes ? longest : arrival;
    }
  }
  lingering_bytes_ = bytes;
  return bytes > room ? longest : nullptr;
}

// Statements that time out may follow each other, so a short gap between waiters does not count.
bool Borrower::is_worth_waiting_for(const Arrival& arrival) {
  if (const std::scoped_lock lock(mutex_);
      arrival.waiters == 0 && Clock::now() > arrival.left + kWaitForNextWaiter) {
    return false;
  }
  return !arrival.is_answered() && !stopped_ && peers_->is_coming(*arrival.loan);
}

// Any copy from a lender that is behind lacks all the records of its lag. So asking again would
// never help, and once they fill their room, replay can only wait for that lender.
void Borrower::keep_pace() {
  if (!any_lingers_) [[likely]] {
    return;
  }
  const std::size_t room = std::max(
      kLeastRoomForQueues,
      std::min(runtime::heap::share_for_reading_ahead(), frames_.capacity() * kPageBytes / 8));
  if (lingering_bytes_ <= room && Clock::now() < next_look_) {
    return;
  }
  finish_lingering();
  next_look_ = after(kBetweenLooks);
  while (const std::shared_ptr<Arrival> longest = find_overlong(room)) {
    if (is_worth_waiting_for(*longest)) {
      runtime::delay_for(runtime::Delay::kPageServerReplay, kBetweenLooks,
                         runtime::Interruptible::kYes);
      finish_lingering();
      continue;
    }
    finish_lingering();
    if (find_overlong(room) == longest) {
      if (const std::scoped_lock lock(mutex_); !longest->over) {
        longest->overflowed = true;
        cancel(*longest);
      }
    }
  }
}

}  // namespace baton::pages
