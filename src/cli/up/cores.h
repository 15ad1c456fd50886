#pragma once

#include <sched.h>

#include <cstddef>
#include <string_view>
#include <vector>

namespace baton::cli {

// Reads a list such as "0-3,8". An empty one means every core that this process may use. Throws if
// the list is malformed or names any other core.
cpu_set_t parse_cores(std::string_view list);

// Splits the cores into so many parts, of which the first get any that are left over. With fewer
// cores than parts, each part has them all.
std::vector<cpu_set_t> split_cores(const cpu_set_t& cores, std::size_t parts);

}  // namespace baton::cli
