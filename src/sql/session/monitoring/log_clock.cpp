#include "sql/session/monitoring/log_clock.h"

#include <algorithm>

#include "runtime/thread.h"

namespace baton::sql {
namespace {

constexpr auto kBetweenLooks = std::chrono::milliseconds(20);
constexpr auto kBetweenLooksOnReplica = std::chrono::milliseconds(500);
// Beyond this, every other one of the older half goes.
constexpr std::size_t kMostSightings = 8192;

}  // namespace

LogClock::LogClock(txn::Store& store)
    : thread_([this, &store](const std::stop_token& stop) { watch(store, stop); }) {}

void LogClock::watch(txn::Store& store, const std::stop_token& stop) {
  runtime::describe_thread("log clock");
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    const Lsn saved = store.log().saved();
    if (sightings_.empty() || saved > sightings_.back().saved) {
      sightings_.push_back({saved, Clock::now()});
    }
    if (sightings_.size() == kMostSightings) {
      for (std::size_t kept = 1; kept < kMostSightings / 4; ++kept) {
        sightings_[kept] = sightings_[2 * kept];
      }
      sightings_.erase(sightings_.begin() + kMostSightings / 4,
                       sightings_.begin() + kMostSightings / 2);
    }
    stopped_.wait_for(lock, stop, store.is_primary() ? kBetweenLooks : kBetweenLooksOnReplica,
                      [] { return false; });
  }
}

Duration LogClock::lag_of(Lsn position) {
  const std::scoped_lock lock(mutex_);
  const auto past = std::ranges::upper_bound(sightings_, position, {}, &Sighting::saved);
  return past == sightings_.end() ? Duration() : Clock::now() - past->time;
}

}  // namespace baton::sql
