// Time zones that are given as a POSIX rule, such as "EET-2EEST,M3.5.0/3,M10.5.0/4".
#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string_view>

namespace baton::types {

// Before 1600 it has the standard offset, in seconds east. Nothing if the rule is malformed. A rule
// without dates gets those of the United States. A zone stays in memory for good, so a process
// takes a thousand rules and throws 54000 for more.
std::optional<absl::TimeZone> load_rule_zone(std::string_view rule, int standard_offset);

}  // namespace baton::types
