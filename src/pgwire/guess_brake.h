// Slows guesses at passwords, by the address that they come from. Thread-safe.
//
// An address that has been wrong too often waits for its next verdict, right or wrong, so that a
// guesser learns nothing by hanging up early. Other addresses do not wait, and no wait is longer
// than kLongestWait, so nobody can lock a user out.
#pragma once

#include <array>
#include <mutex>
#include <optional>
#include <string_view>

#include "base/clock.h"

namespace baton::pgwire {

class GuessBrake {
 public:
  static constexpr int kFreeMistakes = 10;
  static constexpr Duration kPace = std::chrono::milliseconds(500);  // Of the mistakes after those.
  static constexpr Duration kLongestWait = std::chrono::seconds(10);

  // Returns when the client may hear whether it was right.
  void await_turn(std::string_view address, bool right);

  // The same without waiting: nothing if its turn has come, or else when to ask again.
  std::optional<Deadline> try_turn(std::string_view address, bool right, Deadline arrived,
                                   Deadline now);

 private:
  std::mutex mutex_;
  // When an address's mistakes will all be forgiven. Those with one hash share their fate.
  std::array<Deadline, 4096> forgiven_at_{};
};

}  // namespace baton::pgwire
