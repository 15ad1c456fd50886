#include "cli/up/cores.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <stdexcept>
#include <string>
#include <vector>

namespace baton::cli {

cpu_set_t parse_cores(std::string_view list) {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof(allowed), &allowed);
  if (list.empty()) {
    return allowed;
  }
  cpu_set_t cores{};
  const std::vector<std::string> ranges = absl::StrSplit(std::string(list), ',');
  for (const std::string& range : ranges) {
    const std::vector<std::string> ends = absl::StrSplit(range, '-');
    unsigned first = 0;
    unsigned last = 0;
    if (ends.size() > 2 || !absl::SimpleAtoi(ends.front(), &first) ||
        !absl::SimpleAtoi(ends.back(), &last) || first > last) {
      throw std::runtime_error(fmt::format("\"{}\" is not a list of cores such as 0-3,8", list));
    }
    for (unsigned core = first; core <= last; ++core) {
      if (!CPU_ISSET(core, &allowed)) {
        throw std::runtime_error(fmt::format("core {} is not available to this process", core));
      }
      CPU_SET(core, &cores);
    }
  }
  return cores;
}

std::vector<cpu_set_t> split_cores(const cpu_set_t& cores, std::size_t parts) {
  const std::size_t count = CPU_COUNT(&cores);
  std::vector<cpu_set_t> split(parts, count < parts ? cores : cpu_set_t{});
  for (std::size_t part = 0, core = 0; count >= parts && part < parts; ++part) {
    for (std::size_t left = count / parts + (part < count % parts ? 1 : 0); left > 0; ++core) {
      if (CPU_ISSET(core, &cores)) {
        CPU_SET(core, &split[part]);
        --left;
      }
    }
  }
  return split;
}

}  // namespace baton::cli
