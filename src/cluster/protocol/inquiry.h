// Before an election that rests on disks which may have gone back, the voters ask every other
// member what it holds. This decides when to ask, and when the answers are enough.
#pragma once

#include <optional>
#include <vector>

#include "cluster/protocol/types.h"

namespace baton::cluster {

// A member that does not answer may be starting too, and one that does may be opening its log.
inline constexpr Duration kWaitForAbsent = std::chrono::seconds(2);
inline constexpr Duration kWaitForOpening = std::chrono::seconds(30);

struct Witness {
  Record record;             // The newest that it has seen.
  std::optional<Tip> saved;  // Nothing while it is opening its log.
};

struct Findings {
  std::vector<Witness> witnesses;
  bool all_answered = true;
};

class Inquiry {
 public:
  // Call in every step for as long as an election needs it. Returns whether it has heard enough.
  bool pursue(Duration awake);
  // Ends each step. Returns whether to ask now. Nobody is asked again before on_findings().
  bool step(Duration awake);
  void on_findings(const Findings& findings, Duration awake);

 private:
  bool pursued_ = false;
  std::optional<Duration> began_;
  std::optional<Duration> asked_;
  Duration next_{};
  bool complete_ = false;
};

}  // namespace baton::cluster
