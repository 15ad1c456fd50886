#include "pgwire/guess_brake.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "runtime/task.h"

namespace baton::pgwire {
namespace {

constexpr Duration kLongestDebt = GuessBrake::kFreeMistakes * GuessBrake::kPace;

}  // namespace

std::optional<Deadline> GuessBrake::try_turn(Guesser guesser, bool right, Deadline now) {
  const std::array paces = {std::pair(absl::HashOf(guesser.address, guesser.user), kPace),
                            std::pair(absl::HashOf(guesser.address), kPace / kUsersAtOnce)};
  const std::scoped_lock lock(mutex_);
  if (now >= next_sweep_) {
    absl::erase_if(forgiven_at_, [now](const auto& each) { return each.second <= now; });
    next_sweep_ = now + kLongestDebt;
  }
  Deadline turn = now;
  for (const auto& [key, pace] : paces) {
    if (const auto found = forgiven_at_.find(key); found != forgiven_at_.end()) {
      turn = std::max(turn, found->second + pace - kLongestDebt);
    }
  }
  if (now < turn) {
    return turn;
  }
  if (!right) {
    for (const auto& [key, pace] : paces) {
      Deadline& forgiven = forgiven_at_[key];
      forgiven = std::max(forgiven, now) + pace;
    }
  }
  return std::nullopt;
}

void GuessBrake::await_turn(Guesser guesser, bool right) {
  const Deadline end = after(kLongestWait);
  while (const std::optional<Deadline> turn = try_turn(guesser, right, Clock::now())) {
    if (*turn > end) {
      throw SqlError(sqlstate::kTooManyConnections, "too many wrong passwords from this address")
          .with_detail("Other logins have taken every turn, so this one gets no verdict.")
          .with_hint("Stop the client that keeps giving a wrong password, and try again.");
    }
    runtime::sleep_for(*turn - Clock::now(), runtime::Interruptible::kYes);
  }
}

}  // namespace baton::pgwire
