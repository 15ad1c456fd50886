// How fast a shard is rebuilt, a replica copied or a cache filled: as fast as commits do not
// notice, but never below a floor, so that it ends. It does no I/O. Not thread-safe.
//
// A rank at the disk is not enough. A disk with a cap on its rate answers at once until that is
// used up, and then has everyone wait, however few requests the repair has there.
//
// Commits also have hiccups that are not the repair's doing, and halving at each would keep it at
// the floor. So the least rate rises whenever they suffer near it and then recover though it has
// not fallen. It goes back towards the floor when their suffering lasts.
#pragma once

#include <cstdint>

#include "base/clock.h"

namespace baton::io {

class RepairPace {
 public:
  // Until commits first suffer. On a capped disk their waits then go by how far it has overshot,
  // so work that shares a disk with writers' reads should climb gently.
  enum class Climb : bool { kSteep, kGentle };
  // The rates are in units a second, of whatever the work is counted in.
  RepairPace(double floor, double first_rate, Deadline now, Climb climb = Climb::kSteep)
      : floor_(floor), climb_(climb), least_(floor), rate_(first_rate), judged_(now), turn_(now) {}

  // When the work may go on, after so many more units.
  Deadline next_turn(std::uint64_t units, bool commits_suffer, Deadline now);
  // In units a second.
  double rate() const { return rate_; }

 private:
  void judge(Deadline now);
  void judge_least(double achieved, Deadline now);

  const double floor_;
  const Climb climb_;
  double least_;
  double rate_;
  double too_much_ = 0;  // The rate at which commits last began to suffer. Zero if they never have.
  Deadline judged_;
  std::uint64_t units_ = 0;  // Since then, as is the next.
  bool have_suffered_ = false;
  bool had_suffered_ = false;  // In the round before.
  Deadline suffering_since_{};
  bool may_be_blameless_ = false;  // For that suffering.
  double failed_least_ = 0;        // It stays well below this until the next.
  Deadline next_try_{};
  Deadline turn_;
};

}  // namespace baton::io
