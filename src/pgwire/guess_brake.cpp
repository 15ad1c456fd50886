#include "pgwire/guess_brake.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "runtime/task.h"

namespace baton::pgwire {

std::optional<Deadline> GuessBrake::try_turn(std::string_view address, bool right, Deadline arrived,
                                             Deadline now) {
  const std::scoped_lock lock(mutex_);
  Deadline& forgiven = forgiven_at_[absl::HashOf(address) % forgiven_at_.size()];
  const Deadline turn = std::min(forgiven - (kFreeMistakes - 1) * kPace, arrived + kLongestWait);
  if (now < turn) {
    return turn;
  }
  if (!right) {
    forgiven = std::min(std::max(forgiven, now) + kPace, now + kFreeMistakes * kPace);
  }
  return std::nullopt;
}

void GuessBrake::await_turn(std::string_view address, bool right) {
  const Deadline arrived = Clock::now();
  while (const std::optional<Deadline> turn = try_turn(address, right, arrived, Clock::now())) {
    runtime::sleep_for(*turn - Clock::now(), runtime::Interruptible::kYes);
  }
}

}  // namespace baton::pgwire
