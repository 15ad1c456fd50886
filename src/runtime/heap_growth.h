// The rule for memory that grows with the number of sessions: when little room is left, a statement
// that has grown takes a turn (heap.h) at its next yield point, and if it can, waits without what
// it has grown by. No caller needs to know how much it will take.
//
// Invariant: nobody waits by this rule who holds a latch or a mutex, cannot be cancelled, or has
// grown by no more than a small statement does.
#pragma once

#include <cstddef>
#include <cstdint>
#include <type_traits>
#include <utility>

#include "runtime/heap.h"

namespace baton::runtime::heap {

// While it lives, the rule holds at every yield_point(), which may then wait or throw 53200.
// Work that must finish, such as an undo, switches it off with `false`.
class [[nodiscard]] Watched {
 public:
  explicit Watched(bool watched = true)
      : before_(account_ != nullptr && std::exchange(account_->is_watched, watched)) {}
  Watched(const Watched&) = delete;
  Watched& operator=(const Watched&) = delete;
  ~Watched() {
    if (account_ != nullptr) {
      account_->is_watched = before_;
    }
  }

 private:
  Account* const account_ = detail::tally.account;
  const bool before_;
};

namespace detail {

// Unwinds to build(). It is no SqlError, so that nothing on the way takes it for one.
struct GiveWay {
  std::int64_t bytes;
};

// One try of build(). Within another's, it leaves the giving way to that one.
class [[nodiscard]] Attempt {
 public:
  Attempt();
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  ~Attempt();

  void finish();

 private:
  const Watched watched_;
  Account* const account_ = tally.account;
  const bool is_outermost_;
  std::int64_t outer_start_ = 0;
};

// Waits for a turn to try again, or passes the exception on to an outer build().
void await_another_attempt(GiveWay given);

}  // namespace detail

// Returns what `make` does, such as a parsed text or a plan. If there is no turn for it, the work
// is dropped, at a yield point or at its end, and done again in turn. So `make` must be repeatable.
template <typename Make>
std::invoke_result_t<Make> build(const Make& make) {
  for (;;) {
    detail::GiveWay given{};
    try {
      detail::Attempt attempt;
      std::invoke_result_t<Make> made = make();
      attempt.finish();
      return made;
    } catch (const detail::GiveWay& thrown) {
      given = thrown;
    }
    detail::await_another_attempt(given);
  }
}

// The same for what cannot be repeated, but is known to take about so much. Call before making it.
void before_building(std::size_t bytes);

// For yield_point(), while the heap is tight.
void take_turn_if_due();

}  // namespace baton::runtime::heap
