#pragma once

#include <sched.h>

#include <string_view>

namespace baton::cli {

// Reads a list such as "0-3,8". An empty one means every core that this process may use. Throws if
// the list is malformed or names any other core.
cpu_set_t parse_cores(std::string_view list);

}  // namespace baton::cli
