#include "cluster/protocol/slow_watch.h"

#include <utility>

namespace baton::cluster {
namespace {

using namespace std::chrono_literals;

constexpr int kSlowFactor = 5;
constexpr Duration kLeastSlowdown = 1500us;  // Less is not worth ending every session for.
constexpr int kSlowSeconds = 5;
// Fewer prove nothing, since a new primary's voters begin by giving their time to each other and
// it.
constexpr int kSecondsOfQuickPast = 3;
// One that has always taken less may just be at another site, where an operator has put the lead.
constexpr Duration kMostForASite = 10ms;
constexpr Duration kTrialLength = 300ms;  // Longer than TCP takes to send a lost beacon again.
constexpr Duration kLongestToCalmDown = 400ms;
// One may be passed by luck, as when a voter falters just then. So the pause starts short.
constexpr Duration kLeastBetweenTrials = 4s;
constexpr Duration kMostBetweenTrials = 1min;
constexpr std::uint64_t kSlightTraffic = 1 << 20;

bool is_well_over(std::uint64_t bytes, std::uint64_t most) {
  return bytes > most + most / 4 + kSlightTraffic;
}

bool is_well_over(Traffic traffic, Traffic most) {
  return is_well_over(traffic.in, most.in) || is_well_over(traffic.out, most.out);
}

}  // namespace

bool is_much_slower(Duration own, Duration voters) {
  return voters != Duration::zero() &&
         own > std::max(kSlowFactor * voters, voters + kLeastSlowdown);
}

bool is_far_below(std::uint64_t bytes, std::uint64_t usual) {
  return 3 * bytes + kSlightTraffic < usual;
}

bool is_calm(Traffic traffic, Traffic capacity) {
  return traffic.in <= std::max(capacity.in / 2, kSlightTraffic) &&
         traffic.out <= std::max(capacity.out / 2, kSlightTraffic);
}

Traffic most_of(Traffic a, Traffic b) { return {std::max(a.in, b.in), std::max(a.out, b.out)}; }

void Trials::begin_if_due(Traffic capacity, Duration awake) {
  if (awake >= next_) {
    trial_ = {.began = awake, .capacity = capacity};
    const bool is_first = awake > next_ + kMostBetweenTrials;
    between_ = std::clamp(is_first ? 0s : 2 * between_, kLeastBetweenTrials, kMostBetweenTrials);
    next_ = awake + between_;
  }
}

Duration Trials::go_on(Traffic just_now, Duration awake) {
  if (!is_calm(just_now, trial_->capacity)) {
    trial_->calm_since = awake;
  }
  const Duration calm = awake - trial_->calm_since;
  if (trial_->calm_since >= trial_->began + kLongestToCalmDown) {
    end();
  }
  return calm;
}

std::optional<Duration> round_trip_to_a_replica(const Facts& facts, const Record& record) {
  std::optional<Duration> least;
  for (const auto& [voter, time] : facts.quickest_round_trips) {
    least = voter != record.primary ? std::min(time, least.value_or(time)) : least;
  }
  return least;
}

bool Quickest::step(std::optional<Duration> sample, Duration awake) {
  if (sample) {
    least_ = std::min(*sample, least_.value_or(*sample));
  }
  if (!least_ || awake < since_ + 1s) {
    return false;
  }
  since_ = awake;
  value_ = *std::exchange(least_, std::nullopt);
  return true;
}

void SlowWatch::Voters::add(Duration its_time, Traffic its_traffic) {
  time = std::max(time, its_time);
  traffic = most_of(traffic, its_traffic);
}

void SlowWatch::step(std::optional<Duration> sample, const Load& load, const Voters& voters,
                     Duration awake) {
  // The voters' time may be of other voters, or a fluke. So one that was quick must have slowed
  // by its own too.
  const auto has_slowed = [&](Duration time) {
    return is_much_slower(time, voters.time) &&
           (time / 2 > best_ || (quick_seconds_ < kSecondsOfQuickPast && time > kMostForASite));
  };
  if (sample && !has_slowed(*sample)) {
    slow_seconds_ = 0;
    trials_.end();
    is_slow_ = is_overloaded_ = false;
  } else if (trials_.is_under_way()) {
    go_on_with_trial(load, awake);
  }
  if (own_.step(sample, awake) && voters.time != Duration::zero()) {
    best_ = std::min(best_, own_.value());
    if (has_slowed(own_.value())) {
      note_slow_second(load, most_of(most_, voters.traffic), awake);
    } else if (!is_much_slower(own_.value(), voters.time)) {
      note_quick_second(load.last_second);
    }
  }
}

void SlowWatch::go_on_with_trial(const Load& load, Duration awake) {
  is_slow_ = trials_.go_on(load.just_now, awake) >= kTrialLength;
  if (is_slow_) {
    trials_.end();
  }
}

void SlowWatch::note_quick_second(Traffic traffic) {
  const Traffic last = usual_.value_or(traffic);
  usual_ = {(3 * last.in + traffic.in) / 4, (3 * last.out + traffic.out) / 4};
  most_ = most_of(most_, *usual_);
  quick_seconds_ = std::min(quick_seconds_ + 1, kSecondsOfQuickPast);
}

// A busy second takes only one off the count, since a checkpoint can make one.
void SlowWatch::note_slow_second(const Load& load, Traffic bearable, Duration awake) {
  const Traffic traffic = load.last_second;
  is_overloaded_ = is_well_over(traffic, bearable);
  // A value comes only when a sync ends, so it stands for as long as that took. One
  // alone may be a hiccup, and is never enough.
  const auto seconds =
      static_cast<int>(std::chrono::ceil<std::chrono::seconds>(own_.value()).count());
  // With no quick past, nothing says how many reads are too many, and only a trial can tell.
  const bool is_excused = !load.is_tried_if_busy && (quick_seconds_ < kSecondsOfQuickPast
                                                         ? is_well_over(traffic.out, bearable.out)
                                                         : is_overloaded_);
  slow_seconds_ = std::clamp(
      slow_seconds_ + (is_excused ? -1 : std::min(seconds, kSlowSeconds - 1)), 0, kSlowSeconds);
  if (is_slow_ || slow_seconds_ < kSlowSeconds) {
    return;
  }
  // One that has lost its bandwidth would pass the trial.
  if (usual_ && is_far_below(traffic.in + traffic.out, usual_->in + usual_->out)) {
    is_slow_ = true;
  } else {
    trials_.begin_if_due(most_of(most_, traffic), awake);
  }
}

}  // namespace baton::cluster
