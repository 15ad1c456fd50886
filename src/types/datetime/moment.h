// Reads a date or time in any of PostgreSQL's spellings.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "types/context.h"

namespace baton::types {

struct Moment {
  std::optional<std::int64_t> days;
  std::optional<std::int64_t> time;
  std::optional<int> offset;  // Seconds east of UTC.
  std::optional<TimeZone> zone;
  int infinite = 0;  // The sign of an infinity.
};

// Seconds east of UTC, from "+05:30" or "-0800". Throws 22009, quoting `whole`, beyond 16 hours.
std::optional<int> parse_utc_offset(std::string_view text, std::string_view whole);

// The result has a time if the type is time. Otherwise it has days, or is infinite.
Moment read_moment(std::string_view text, TypeId type, const Context& context);

}  // namespace baton::types
