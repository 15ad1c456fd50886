// Slows guesses at passwords, by the address that they come from and the user that they are for.
// Thread-safe.
//
// An address that has been wrong too often for a user waits for its next verdict, right or wrong,
// so that a guesser learns nothing by hanging up early. Whoever gets no turn in time gets no
// verdict, so more connections gain nothing. The address's other users go on, unless it is wrong
// for many of them at once, and other addresses never wait.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>
#include <string_view>

#include "base/clock.h"

namespace baton::pgwire {

class GuessBrake {
 public:
  static constexpr int kFreeMistakes = 10;
  static constexpr Duration kPace = std::chrono::milliseconds(500);  // Of the mistakes after those.
  static constexpr int kUsersAtOnce = 10;  // An address as a whole is allowed as much as these.
  static constexpr Duration kLongestWait = std::chrono::seconds(10);

  struct Guesser {
    std::string_view address;
    std::string_view user;
  };

  // Returns when the client may hear whether it was right, or throws SqlError (53300).
  void await_turn(Guesser guesser, bool right);

  // The same without waiting: nothing if its turn has come, or else when to ask again.
  std::optional<Deadline> try_turn(Guesser guesser, bool right, Deadline now);

 private:
  std::mutex mutex_;
  // When the recent mistakes of an address, or of an address for a user, will all be forgiven.
  absl::flat_hash_map<std::size_t, Deadline> forgiven_at_;  // By hash.
  Deadline next_sweep_{};
};

}  // namespace baton::pgwire
