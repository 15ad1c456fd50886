// Decides whether a primary's disk, or its link, has become so much slower than its voters' that it
// should hand over. Safety depends on none of this.
//
// Overload makes them slow too, and a successor would fare no better. Three things tell them apart:
//
// - Only each second's quickest sync or round trip counts. A busy device still has some quick ones.
// - One that carries more than it ever did while it was quick, or than a voter's does, is busy.
// - New statements are held back for a moment, and it is let off as soon as it is quick again. Such
//   a trial proves nothing until its traffic has fallen, which a backlog or a dump can prevent.
#pragma once

#include <optional>

#include "cluster/protocol/types.h"

namespace baton::cluster {

// The least of the samples in the last whole second that had any.
class Quickest {
 public:
  // Returns whether value() is new.
  bool step(std::optional<Duration> sample, Duration awake);
  Duration value() const { return value_; }  // Zero until there is one.

 private:
  std::optional<Duration> least_;
  Duration since_{};
  Duration value_{};
};

// The quickest to any voter but the primary.
std::optional<Duration> round_trip_to_a_replica(const Facts& facts, const Record& record);

// False if the voters' time is not known.
bool is_much_slower(Duration own, Duration voters);
// Of bytes in a second: whether a device has lost its bandwidth.
bool is_far_below(std::uint64_t bytes, std::uint64_t usual);
// Whether that is at most half of what the device can carry.
bool is_calm(Traffic traffic, Traffic capacity);
Traffic most_of(Traffic a, Traffic b);

// When new statements are held back, to see how a device does without them.
class Trials {
 public:
  // Begins one, unless the last was too recent. The device can carry at least `capacity`.
  void begin_if_due(Traffic capacity, Duration awake);
  // For how long the device has been calm. Ends a trial in which it does not become so.
  Duration go_on(Traffic just_now, Duration awake);
  void end() { trial_.reset(); }
  bool is_under_way() const { return trial_.has_value(); }

 private:
  struct Trial {
    Duration began;
    Traffic capacity;
    Duration calm_since = began;
  };

  std::optional<Trial> trial_;
  Duration next_{};
  Duration between_{};
};

class SlowWatch {
 public:
  // How quick the slower is, or zero if that is not known, and the most that either carries.
  struct Voters {
    void add(Duration its_time, Traffic its_traffic = {});

    Duration time{};
    Traffic traffic;
  };

  struct Load {
    Traffic last_second;
    Traffic just_now;
    bool is_tried_if_busy = false;
  };

  void step(std::optional<Duration> sample, const Load& load, const Voters& voters, Duration awake);

  bool holds_statements() const { return trials_.is_under_way(); }
  bool is_slow() const { return is_slow_; }
  bool is_overloaded() const { return is_overloaded_; }

 private:
  void go_on_with_trial(const Load& load, Duration awake);
  void note_quick_second(Traffic traffic);
  void note_slow_second(const Load& load, Traffic bearable, Duration awake);

  Quickest own_;
  std::optional<Traffic> usual_;     // Of late, while it was quick.
  Duration best_ = Duration::max();  // Its own time, in its best second.
  Traffic most_;                     // The highest that this has been.
  int quick_seconds_ = 0;            // Up to a few.
  int slow_seconds_ = 0;
  Trials trials_;
  bool is_slow_ = false;
  bool is_overloaded_ = false;
};

}  // namespace baton::cluster
