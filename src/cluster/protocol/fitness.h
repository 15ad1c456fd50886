// The one ranking of voters by health and size. It chooses every heir, and breaks an election's
// ties, after all that bears on the log. Safety depends on none of this.
#pragma once

#include <utility>

#include "cluster/protocol/types.h"

namespace baton::cluster {

struct Fitness {
  bool ails = false;   // It has lately handed over by itself, or keeps standing still.
  unsigned cores = 0;  // Zero if that is not known.

  // The greater is the better. Only one with at most half the cores of the largest counts as small.
  std::pair<bool, bool> rank(unsigned most_cores) const {
    return {!ails, cores == 0 || 2 * cores > most_cores};
  }
};

inline Fitness fitness_of(const Beacon& voter) {
  constexpr double kMostStoppedIfFit = 0.25;
  return {voter.gave_up_for != Sickness::kNone || voter.mostly_stopped > kMostStoppedIfFit,
          voter.cores};
}

}  // namespace baton::cluster
