// Dates and timestamps as counts since 2000-01-01, on the proleptic Gregorian calendar.
// Years are astronomical: 0 is 1 BC.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>

#include "types/datetime/time_zone.h"
#include "types/scan.h"

namespace baton::types {

inline constexpr std::int64_t kMicrosPerSecond = 1'000'000;
inline constexpr std::int64_t kMicrosPerMinute = 60 * kMicrosPerSecond;
inline constexpr std::int64_t kMicrosPerHour = 60 * kMicrosPerMinute;
inline constexpr std::int64_t kMicrosPerDay = 24 * kMicrosPerHour;
inline constexpr std::int64_t kUnixSecondsAtEpoch = 946'684'800;
inline constexpr std::int64_t kJulianDayAtEpoch = 2'451'545;

inline constexpr std::int64_t kDateInfinity = std::numeric_limits<std::int32_t>::max();
inline constexpr std::int64_t kDateMinusInfinity = std::numeric_limits<std::int32_t>::min();
inline constexpr std::int64_t kTimestampInfinity = std::numeric_limits<std::int64_t>::max();
inline constexpr std::int64_t kTimestampMinusInfinity = std::numeric_limits<std::int64_t>::min();

inline constexpr std::string_view kMonthNames[] = {"January",   "February", "March",    "April",
                                                   "May",       "June",     "July",     "August",
                                                   "September", "October",  "November", "December"};
inline constexpr std::string_view kDayNames[] = {"Sunday",   "Monday", "Tuesday", "Wednesday",
                                                 "Thursday", "Friday", "Saturday"};

struct CivilDate {
  std::int64_t year = 2000;
  int month = 1;
  int day = 1;
};

struct ClockTime {
  std::int64_t hour = 0;
  std::int64_t minute = 0;
  std::int64_t second = 0;
  std::int64_t micros = 0;
};

// Both count in 400-year eras of years that start in March, which puts the leap day last.
inline constexpr std::int64_t kDaysPerEra = 146'097;
inline constexpr std::int64_t kEraStartToEpoch = 730'425;

constexpr std::int64_t days_from_civil(CivilDate date) {
  const std::int64_t year = date.year - (date.month <= 2 ? 1 : 0);
  const std::int64_t era = floor_div<std::int64_t>(year, 400);
  const std::int64_t era_year = year - era * 400;
  const int year_day = (153 * ((date.month + 9) % 12) + 2) / 5 + date.day - 1;
  return era * kDaysPerEra + era_year * 365 + era_year / 4 - era_year / 100 + year_day -
         kEraStartToEpoch;
}

// Each step is one multiplication that gives a quotient and a remainder (Neri and Schneider, 2022).
constexpr CivilDate civil_from_days(std::int64_t days) {
  constexpr std::int64_t kErasAdded = std::int64_t{1} << 32;  // So that nothing is negative.
  constexpr std::uint32_t kYearsInQuarterDay = 2'939'745;     // Times 2^32.
  constexpr std::uint32_t kMonthsInDay = 2141;                // Times 2^16.
  constexpr std::uint32_t kMarch = 197'913;
  constexpr std::uint32_t kDaysBeforeJanuary = 306;
  const std::uint64_t quarters = 4 * (days + kEraStartToEpoch + kErasAdded * kDaysPerEra) + 3;
  const std::uint64_t years = (quarters % kDaysPerEra | 3) * kYearsInQuarterDay;
  const std::uint32_t year_day = static_cast<std::uint32_t>(years) / kYearsInQuarterDay / 4;
  const std::uint32_t months = year_day * kMonthsInDay + kMarch;
  const int next_year = year_day >= kDaysBeforeJanuary ? 1 : 0;
  return {static_cast<std::int64_t>(quarters / kDaysPerEra * 100 + (years >> 32)) -
              400 * kErasAdded + next_year,
          static_cast<int>(months >> 16) - 12 * next_year,
          static_cast<int>((months & 0xFFFF) / kMonthsInDay + 1)};
}

constexpr int days_in_month(std::int64_t year, int month) {
  const bool leap = year % 4 == 0 && (year % 100 != 0 || year % 400 == 0);
  return month == 2 ? (leap ? 29 : 28) : 30 + (month + month / 8) % 2;
}

constexpr bool is_real_date(CivilDate date) {
  return date.month >= 1 && date.month <= 12 && date.day >= 1 &&
         date.day <= days_in_month(date.year, date.month);
}

// Every part has the sign of `micros`.
constexpr ClockTime split_clock(std::int64_t micros) {
  return {micros / kMicrosPerHour, micros / kMicrosPerMinute % 60, micros / kMicrosPerSecond % 60,
          micros % kMicrosPerSecond};
}

constexpr std::int64_t day_of(std::int64_t timestamp) {
  return floor_div(timestamp, kMicrosPerDay);
}
constexpr std::int64_t time_of_day(std::int64_t timestamp) {
  return timestamp - day_of(timestamp) * kMicrosPerDay;
}
// Sunday is 0.
constexpr int weekday(std::int64_t days) { return static_cast<int>((days % 7 + 13) % 7); }

struct IsoWeek {
  std::int64_t year;
  int week;
};
IsoWeek iso_week(std::int64_t days);

constexpr bool is_finite_date(std::int64_t date) {
  return date != kDateInfinity && date != kDateMinusInfinity;
}
constexpr bool is_finite_timestamp(std::int64_t timestamp) {
  return timestamp != kTimestampInfinity && timestamp != kTimestampMinusInfinity;
}

constexpr bool date_in_range(std::int64_t days) {
  return days >= -kJulianDayAtEpoch && days < days_from_civil({5'874'898, 1, 1});
}
constexpr bool timestamp_in_range(__int128_t micros) {
  return micros >= -kJulianDayAtEpoch * kMicrosPerDay &&
         micros < days_from_civil({294'277, 1, 1}) * kMicrosPerDay;
}

// These throw 22008 for a result out of range. The conversions keep infinities.
std::int64_t checked_date(std::int64_t days);
std::int64_t checked_timestamp(__int128_t micros);
std::int64_t make_timestamp(CivilDate date, std::int64_t time);
std::int64_t date_to_timestamp(std::int64_t date);
std::int64_t timestamp_to_date(std::int64_t timestamp);
std::int64_t to_local(std::int64_t instant, const TimeZone& zone);
// A skipped local time is read with the offset before the change, a repeated one with that after.
std::int64_t from_local(std::int64_t local, const TimeZone& zone);

// Seconds east of UTC.
int utc_offset(std::int64_t instant, const TimeZone& zone);
std::string zone_abbreviation(std::int64_t instant, const TimeZone& zone);

// A zone as a timestamp or AT TIME ZONE names it: an abbreviation, a name, or the POSIX "UTC+3".
std::optional<TimeZone> find_zone(std::string_view name);

// To `precision` digits after the second, or unchanged if that is negative.
std::int64_t round_micros(std::int64_t micros, std::int32_t precision);

}  // namespace baton::types
