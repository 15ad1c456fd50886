#include "cluster/traffic_meter.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <fstream>
#include <sstream>

namespace baton::cluster {
namespace {

using namespace std::chrono_literals;

// The folder need not exist yet.
dev_t device_under(std::filesystem::path folder) {
  struct stat status{};
  for (folder = absolute(folder);
       ::stat(folder.c_str(), &status) != 0 && folder.has_relative_path();) {
    folder = folder.parent_path();
  }
  return status.st_dev;
}

std::filesystem::path counts_of_log_device(const std::filesystem::path& data_dir,
                                           const std::filesystem::path& log_home) {
  const dev_t device = device_under(log_home.empty() ? data_dir : log_home);
  return device == device_under(data_dir)
             ? ""
             : fmt::format("/sys/dev/block/{}:{}/stat", major(device), minor(device));
}

// The third count is of sectors read, and the seventh of sectors written.
Traffic device_bytes_so_far(const std::filesystem::path& device) {
  constexpr std::uint64_t kSectorBytes = 512;
  std::ifstream file(device);
  std::array<std::uint64_t, 7> counts{};
  for (std::uint64_t& count : counts) {
    file >> count;
  }
  return {counts[2] * kSectorBytes, counts.back() * kSectorBytes};
}

Traffic process_bytes_so_far() {
  std::ifstream file("/proc/self/io");
  std::map<std::string, std::uint64_t> counts;
  for (std::string name; file >> name;) {
    file >> counts[name];
  }
  return {counts["read_bytes:"], counts["write_bytes:"]};
}

// Each interface has eight counts of what it has received, then of what it has sent, bytes first.
Traffic network_bytes_so_far() {
  std::ifstream file("/proc/self/net/dev");
  Traffic total;
  for (std::string line; std::getline(file, line);) {
    std::istringstream fields(line.substr(line.rfind(':') + 1));
    std::array<std::uint64_t, 9> counts{};
    for (std::uint64_t& count : counts) {
      fields >> count;
    }
    if (line.find(" lo:") == std::string::npos) {
      total = {total.in + counts.front(), total.out + counts.back()};
    }
  }
  return total;
}

}  // namespace

TrafficMeter::TrafficMeter(const std::filesystem::path& data_dir,
                           const std::filesystem::path& log_home)
    : log_device_(counts_of_log_device(data_dir, log_home)) {}

Traffic TrafficMeter::Gauge::read(absl::FunctionRef<Traffic()> bytes_so_far, Duration period) {
  if (const Duration elapsed = Clock::now() - measured; elapsed >= period) {
    const auto per_second = [&](std::uint64_t now, std::uint64_t before) -> std::uint64_t {
      return (now - std::min(now, before)) * 1000 / (elapsed / 1ms);
    };
    const Traffic new_total = bytes_so_far();
    rate = {per_second(new_total.in, total.in), per_second(new_total.out, total.out)};
    total = new_total;
    measured += elapsed;
  }
  return rate;
}

void TrafficMeter::add_facts(Facts& facts) {
  const auto disk_bytes_so_far = [this] {
    return log_device_.empty() ? process_bytes_so_far() : device_bytes_so_far(log_device_);
  };
  facts.disk_traffic = disk_.read(disk_bytes_so_far, 1s);
  facts.network_traffic = network_.read(network_bytes_so_far, 1s);
  if (facts.open) {
    facts.disk_just_now = disk_just_now_.read(disk_bytes_so_far, 100ms);
    facts.network_just_now = network_just_now_.read(network_bytes_so_far, 100ms);
  }
}

}  // namespace baton::cluster
