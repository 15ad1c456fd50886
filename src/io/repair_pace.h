// How fast a shard is rebuilt, a replica copied or a cache filled: as fast as commits do not
// notice, but never below a floor, so that it ends. It does no I/O. Not thread-safe.
//
// A rank at the disk is not enough. A disk with a cap on its rate answers at once until that is
// used up, and then has everyone wait, however few requests the repair has there.
#pragma once

#include <cstdint>

#include "base/clock.h"

namespace baton::io {

class RepairPace {
 public:
  // The rates are in units a second, of whatever the work is counted in.
  RepairPace(double floor, double first_rate, Deadline now)
      : floor_(floor), rate_(first_rate), judged_(now), turn_(now) {}

  // When the work may go on, after so many more units.
  Deadline next_turn(std::uint64_t units, bool commits_suffer, Deadline now);
  // In units a second.
  double rate() const { return rate_; }

 private:
  void judge(Deadline now);

  const double floor_;
  double rate_;
  double too_much_ = 0;  // The rate at which commits last began to suffer. Zero if they never have.
  Deadline judged_;
  std::uint64_t units_ = 0;  // Since then, as is the next.
  bool have_suffered_ = false;
  bool had_suffered_ = false;  // In the round before.
  Deadline turn_;
};

}  // namespace baton::io
