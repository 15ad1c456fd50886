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

void TrafficMeter::Gauge::note(Traffic new_total, Duration elapsed) {
  const auto per_second = [&](std::uint64_t now, std::uint64_t before) -> std::uint64_t {
    return (now - std::min(now, before)) * 1000 / (elapsed / 1ms);
  };
  rate = {per_second(new_total.in, total.in), per_second(new_total.out, total.out)};
  total = new_total;
}

void TrafficMeter::add_facts(Facts& facts) {
  if (const Deadline now = Clock::now(); now >= measured_ + 1s) {
    disk_.note(disk_bytes_so_far(), now - measured_);
    network_.note(network_bytes_so_far(), now - measured_);
    measured_ = now;
  }
  facts.disk_traffic = disk_.rate;
  facts.network_traffic = network_.rate;
}

}  // namespace baton::cluster
