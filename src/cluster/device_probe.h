// Keeps a small write, sync and read going on the data folder's device, and a read on the log's, so
// that a voter notices when either hangs. The log shows it only for its own device, and only while
// there is log to write. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <thread>

namespace baton::cluster {

class DeviceProbe {
 public:
  explicit DeviceProbe(const std::filesystem::path& dir);

  // Has it go on for a while, and returns how many probes have ended. One that fails ends too.
  std::uint64_t count() {
    is_wanted_ = true;
    return count_;
  }

 private:
  void run(const std::stop_token& stop);

  const std::filesystem::path file_;
  std::atomic<bool> is_wanted_ = true;
  std::atomic<std::uint64_t> count_ = 0;
  std::jthread thread_;
};

}  // namespace baton::cluster
