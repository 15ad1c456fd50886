// Months, days and microseconds are kept apart, because none is a fixed count of the next.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "types/datetime/calendar.h"
#include "types/kernel.h"

namespace baton::types {

// A value's 16 bytes, also on disk.
struct Interval {
  // Throws 22008 if a part is out of range.
  static Interval checked(__int128_t months, __int128_t days, __int128_t micros);

  // For comparing: a month counts as 30 days, and a day as 24 hours.
  __int128_t span() const { return (__int128_t{months} * 30 + days) * kMicrosPerDay + micros; }

  std::int64_t micros = 0;
  std::int32_t days = 0;
  std::int32_t months = 0;
};

template <>
struct Repr<Interval> {
  static Interval from(Value value) { return load<Interval>(value.as_bytes().data()); }
  static Value to(Interval interval, Arena* arena) {
    return Value::of_bytes(arena->copy({reinterpret_cast<char*>(&interval), sizeof interval}));
  }
};

Interval operator+(Interval left, Interval right);
Interval operator-(Interval interval);
Interval operator*(Interval interval, double factor);
Interval operator/(Interval interval, double divisor);

// Carries 24 hours into a day, or 30 days into a month, and gives the parts one sign.
Interval justify_hours(Interval interval);
Interval justify_days(Interval interval);

// Months and days are counted on the calendar of `zone`, which is UTC for a plain timestamp.
std::int64_t add_interval(std::int64_t timestamp, Interval interval, const TimeZone& zone = {});

// A typmod has a mask of these in its high half, and a precision in its low half.
namespace interval_field {
inline constexpr std::int32_t kMonth = 1 << 1;
inline constexpr std::int32_t kYear = 1 << 2;
inline constexpr std::int32_t kDay = 1 << 3;
inline constexpr std::int32_t kHour = 1 << 10;
inline constexpr std::int32_t kMinute = 1 << 11;
inline constexpr std::int32_t kSecond = 1 << 12;
inline constexpr std::int32_t kAll = 0x7FFF;
}  // namespace interval_field
inline constexpr std::int32_t kIntervalFullPrecision = 0xFFFF;

// "day to second". Empty for kAll and for a mask that SQL cannot write.
std::string_view interval_fields_text(std::int32_t fields);
Interval apply_interval_typmod(Interval interval, std::int32_t typmod);

enum class TimeUnit : std::uint8_t {
  kMicrosecond,
  kMillisecond,
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kQuarter,
  kYear,
  kDecade,
  kCentury,
  kMillennium,
};

// By any of its lower-case spellings, such as "h", "hrs" and "hour".
std::optional<TimeUnit> find_time_unit(std::string_view name);
Interval length_of(TimeUnit unit);
// For a unit that is unknown, or `known` but not one that the type has.
[[noreturn]] void throw_bad_unit(std::string_view name, TypeId type, bool known);

Interval parse_interval(std::string_view text, std::int32_t typmod);
void append_interval(Interval interval, std::string& out);

}  // namespace baton::types
