#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "cluster/protocol/types.h"

namespace baton::cluster {

// How much CPU this process gets, and how long it waits for it (protocol/health.h). For the thread
// that drives the protocol, whose late wakings show when the whole process has stood still.
class CpuMeter {
 public:
  // The process could fill so many cores. Tests give a `root` with their own proc/ and sys/.
  explicit CpuMeter(unsigned cores, std::filesystem::path root = "/");

  // Call at each step.
  void add_facts(Facts& facts);
  // Call before each pause, and pause no longer than it returns.
  Duration plan_pause(Duration longest);

 private:
  struct Totals {
    Duration used{};
    Duration queued{};  // Counted only on a primary.
    Duration stopped{};
    Duration stolen{};  // From the cores that it may use, by a virtual machine's host.
    Duration busy{};    // Of those cores, for any process.
  };
  struct Quota {
    double periods = 0;
    double throttled_periods = 0;
    Duration throttled{};  // Summed over the cores.
  };

  void add_machines_totals(Totals& totals) const;
  double share_throttled(Duration passed);

  const unsigned cores_;
  const std::filesystem::path root_;
  const std::string kernel_;
  std::map<std::filesystem::path, Quota> quotas_;  // By control group, when last measured.
  Deadline due_ = kNever;
  Deadline watchful_until_{};
  Duration stopped_{};
  Deadline measured_{};
  Totals totals_;  // At that time.
};

}  // namespace baton::cluster
