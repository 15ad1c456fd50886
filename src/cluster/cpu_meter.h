#pragma once

#include <string>

#include "cluster/protocol/types.h"

namespace baton::cluster {

// How much CPU this process gets, and how long it waits for it (protocol/health.h). For the thread
// that drives the protocol, whose late wakings show when the whole process has stood still.
class CpuMeter {
 public:
  // The process could fill so many cores.
  explicit CpuMeter(unsigned cores);

  // Call at each step.
  void add_facts(Facts& facts);
  // Call before each pause, and pause no longer than it returns.
  Duration plan_pause(Duration longest);

 private:
  struct Totals {
    Duration used{};
    Duration queued{};  // Counted only on a primary.
    Duration stopped{};
  };

  const unsigned cores_;
  const std::string kernel_;
  Deadline due_ = kNever;
  Deadline watchful_until_{};
  Duration stopped_{};
  Deadline measured_{};
  Totals totals_;  // At that time.
};

}  // namespace baton::cluster
