// Dates, times and timestamps as text. Output is ISO; an ambiguous input date is month first.
#pragma once

#include <string>
#include <string_view>

#include "types/context.h"

namespace baton::types {

std::int64_t parse_date(std::string_view text, const Context& context);
std::int64_t parse_time(std::string_view text, const Context& context);
std::int64_t parse_timestamp(std::string_view text, const Context& context);
std::int64_t parse_timestamptz(std::string_view text, const Context& context);

void append_date(std::int64_t date, std::string& out);
// "13:05:09.25". There may be more than 24 hours.
void append_clock(std::uint64_t micros, std::string& out);
// With the offset of `zone`, unless that is null.
void append_timestamp(std::int64_t timestamp, const absl::TimeZone* zone, std::string& out);

// The value of the digits after a point.
double parse_fraction(std::string_view digits);
[[noreturn]] void throw_invalid_datetime(std::string_view type_name, std::string_view text);

}  // namespace baton::types
