// The waits for whose end a worker stays awake, because a lock's queue waits behind them. Not
// thread-safe.
//
// An interactive transaction holds a hot row through several messages, and waking a core for each
// takes longer than the statement does (journal/confirming-every-reply.md).
#pragma once

#include <algorithm>

#include "base/clock.h"
#include "runtime/thread.h"

namespace baton::runtime {

// With few cores, polling would take one from whoever is being waited for.
inline bool can_spare_core_to_poll() {
  constexpr unsigned kLeastCores = 4;
  static const bool can = count_cores_of_process() >= kLeastCores;
  return can;
}

class Vigils {
 public:
  enum class For : bool { kTurn, kMessage };

  // It lasts until end(), or the deadline.
  void begin(For what, Deadline until) {
    Kind& kind = of(what);
    ++kind.count;
    kind.until = std::max(kind.until, until);
  }
  void end(For what) {
    if (Kind& kind = of(what); --kind.count == 0) {
      kind.until = {};
    }
  }

  bool forbid_sleep(Deadline now) const {
    return now < std::max(turns_.until, messages_.until) && can_spare_core_to_poll();
  }
  // Whether a busy worker should look at its sockets after each fiber.
  bool await_message(Deadline now) const { return now < messages_.until; }

 private:
  struct Kind {
    int count = 0;
    Deadline until{};
  };

  Kind& of(For what) { return what == For::kTurn ? turns_ : messages_; }

  Kind turns_;
  Kind messages_;
};

}  // namespace baton::runtime
