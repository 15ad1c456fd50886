#include "cluster/traffic_meter.h"

#include <array>
#include <fstream>
#include <sstream>

namespace baton::cluster {
namespace {

using namespace std::chrono_literals;

Traffic disk_bytes_so_far() {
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

Traffic TrafficMeter::Gauge::read(Traffic (*bytes_so_far)(), Duration period) {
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
  facts.disk_traffic = disk_.read(disk_bytes_so_far, 1s);
  facts.network_traffic = network_.read(network_bytes_so_far, 1s);
  if (facts.open) {
    facts.disk_just_now = disk_just_now_.read(disk_bytes_so_far, 100ms);
    facts.network_just_now = network_just_now_.read(network_bytes_so_far, 100ms);
  }
}

}  // namespace baton::cluster
