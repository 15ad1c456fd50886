// The time zones that this machine has.
#pragma once

#include <string>
#include <vector>

namespace baton::types {

// In order, as the TimeZone setting takes them. It waits for the disk.
std::vector<std::string> all_zone_names();

}  // namespace baton::types
