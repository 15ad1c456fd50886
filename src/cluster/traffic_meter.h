#pragma once

#include "cluster/protocol/types.h"

namespace baton::cluster {

// How busy this process keeps its disks, and the machine its network, by the kernel's counts. Where
// the kernel gives none, they seem idle. Not thread-safe.
class TrafficMeter {
 public:
  void add_facts(Facts& facts);

 private:
  struct Gauge {
    // Measures anew once in a period.
    Traffic read(Traffic (*bytes_so_far)(), Duration period);

    Deadline measured{};
    Traffic total;
    Traffic rate;
  };

  Gauge disk_;
  Gauge network_;
  Gauge disk_just_now_;
  Gauge network_just_now_;
};

}  // namespace baton::cluster
