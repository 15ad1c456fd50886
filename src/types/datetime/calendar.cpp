#include "types/datetime/calendar.h"

#include <absl/time/clock.h>

#include <chrono>

#include "types/context.h"

namespace baton::types {

std::int64_t current_timestamp() {
  const auto since_1970 = std::chrono::system_clock::now().time_since_epoch();
  return since_1970 / std::chrono::microseconds(1) - kUnixSecondsAtEpoch * kMicrosPerSecond;
}

IsoWeek iso_week(std::int64_t days) {
  const std::int64_t thursday = days + 3 - (weekday(days) + 6) % 7;
  const std::int64_t year = civil_from_days(thursday).year;
  return {year, static_cast<int>((thursday - days_from_civil({year, 1, 1})) / 7 + 1)};
}

std::int64_t checked_date(std::int64_t days) {
  if (!date_in_range(days)) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "date out of range");
  }
  return days;
}

std::int64_t checked_timestamp(__int128_t micros) {
  if (!timestamp_in_range(micros)) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "timestamp out of range");
  }
  return static_cast<std::int64_t>(micros);
}

std::int64_t make_timestamp(CivilDate date, std::int64_t time) {
  return checked_timestamp(__int128_t{days_from_civil(date)} * kMicrosPerDay + time);
}

std::int64_t date_to_timestamp(std::int64_t date) {
  if (!is_finite_date(date)) {
    return date > 0 ? kTimestampInfinity : kTimestampMinusInfinity;
  }
  if (!timestamp_in_range(__int128_t{date} * kMicrosPerDay)) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "date out of range for timestamp");
  }
  return date * kMicrosPerDay;
}

std::int64_t timestamp_to_date(std::int64_t timestamp) {
  if (!is_finite_timestamp(timestamp)) {
    return timestamp > 0 ? kDateInfinity : kDateMinusInfinity;
  }
  return day_of(timestamp);
}

int utc_offset(std::int64_t instant, const TimeZone& zone) {
  return zone.offset_at(floor_div(instant, kMicrosPerSecond));
}

std::string zone_abbreviation(std::int64_t instant, const TimeZone& zone) {
  return zone.abbreviation_at(floor_div(instant, kMicrosPerSecond));
}

std::int64_t to_local(std::int64_t instant, const TimeZone& zone) {
  if (!is_finite_timestamp(instant)) {
    return instant;
  }
  return checked_timestamp(instant + utc_offset(instant, zone) * kMicrosPerSecond);
}

std::int64_t from_local(std::int64_t local, const TimeZone& zone) {
  if (!is_finite_timestamp(local)) {
    return local;
  }
  const int offset = zone.offset_of_local(floor_div(local, kMicrosPerSecond));
  return offset == 0 ? local : checked_timestamp(local - offset * kMicrosPerSecond);
}

std::int64_t round_micros(std::int64_t micros, std::int32_t precision) {
  if (precision < 0 || precision >= 6 || magnitude(micros) > INT64_MAX - kMicrosPerSecond) {
    return micros;
  }
  const std::int64_t unit = kPowersOfTen[6 - precision];
  return round_div(micros, unit) * unit;
}

}  // namespace baton::types
