#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>

#include "cluster/protocol/types.h"

namespace baton::cluster {

// How busy the log's disk and the machine's network are, by the kernel's counts: this process's, or
// the device's if the log has its own. Where the kernel gives none, they seem idle. Not
// thread-safe.
class TrafficMeter {
 public:
  TrafficMeter(const std::filesystem::path& data_dir, const std::filesystem::path& log_home);

  void add_facts(Facts& facts);

 private:
  struct Gauge {
    // Measures anew once in a period.
    Traffic read(absl::FunctionRef<Traffic()> bytes_so_far, Duration period);

    Deadline measured{};
    Traffic total;
    Traffic rate;
  };

  const std::filesystem::path log_device_;  // Its counts. Empty if it is the data's.
  Gauge disk_;
  Gauge network_;
  Gauge disk_just_now_;
  Gauge network_just_now_;
};

}  // namespace baton::cluster
