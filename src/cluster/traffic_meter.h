#pragma once

#include "cluster/protocol/types.h"

namespace baton::cluster {

// How busy this process keeps its disks, and the machine its network, by the kernel's counts. Where
// the kernel gives none, they seem idle. Not thread-safe.
class TrafficMeter {
 public:
  // Measures anew once a second.
  void add_facts(Facts& facts);

 private:
  struct Gauge {
    void note(Traffic new_total, Duration elapsed);

    Traffic total;
    Traffic rate;
  };

  Deadline measured_{};
  Gauge disk_;
  Gauge network_;
};

}  // namespace baton::cluster
