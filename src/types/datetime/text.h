// Dates, times and timestamps as text. A year of four digits that comes first is read alike in
// every DateStyle.
#pragma once

#include <string>
#include <string_view>

#include "types/context.h"

namespace baton::types {

std::int64_t parse_date(std::string_view text, const Context& context);
std::int64_t parse_time(std::string_view text, const Context& context);
std::int64_t parse_timestamp(std::string_view text, const Context& context);
std::int64_t parse_timestamptz(std::string_view text, const Context& context);

// Each writes at most kShortTextBytes, and returns the end of them.
char* write_date(char* to, std::int64_t date, DateStyle style);
// "13:05:09.25". There may be more than 24 hours.
char* write_clock(char* to, std::uint64_t micros);
// With the offset or abbreviation of `zone`, unless that is null.
char* write_timestamp(char* to, std::int64_t timestamp, const TimeZone* zone, DateStyle style);

// The value of the digits after a point.
double parse_fraction(std::string_view digits);
[[noreturn]] void throw_invalid_datetime(std::string_view type_name, std::string_view text);

}  // namespace baton::types
