#include "types/datetime/interval.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>

#include "types/datetime/text.h"

namespace baton::types {
namespace {

[[noreturn]] void throw_interval_overflow() {
  throw SqlError(sqlstate::kDatetimeFieldOverflow, "interval out of range");
}

double round_to_micros(double value) { return std::rint(value * 1e6) / 1e6; }

// Fractions of a month become days, and fractions of a day become time.
Interval from_fractions(double months, double days, double micros) {
  constexpr double kSecondsPerDay = 86400;
  const bool fits =
      std::fabs(months) < 0x1p31 && std::fabs(days) < 0x1p31 && std::fabs(micros) < 0x1p63;
  if (!fits) {
    throw_interval_overflow();
  }
  const double extra_days = round_to_micros((months - std::trunc(months)) * 30);
  double seconds = round_to_micros((days - std::trunc(days) + extra_days - std::trunc(extra_days)) *
                                   kSecondsPerDay);
  const double carried_days = std::trunc(seconds / kSecondsPerDay);
  seconds -= carried_days * kSecondsPerDay;
  return Interval::checked(
      static_cast<__int128_t>(months),
      static_cast<__int128_t>(std::trunc(days) + std::trunc(extra_days) + carried_days),
      static_cast<__int128_t>(std::rint(micros + seconds * 1e6)));
}

// Moves whole units from `low` to `high`, and leaves the two with one sign.
void carry(__int128_t& high, __int128_t& low, std::int64_t unit) {
  const __int128_t total = high * unit + low;
  high = total / unit;
  low = total % unit;
}

std::int64_t add_months(std::int64_t local, std::int32_t months) {
  CivilDate date = civil_from_days(day_of(local));
  const std::int64_t total = date.year * 12 + date.month - 1 + months;
  date.year = floor_div<std::int64_t>(total, 12);
  date.month = static_cast<int>(total - date.year * 12) + 1;
  date.day = std::min(date.day, days_in_month(date.year, date.month));
  return make_timestamp(date, time_of_day(local));
}

struct UnitInfo {
  TimeUnit unit;
  std::string_view spellings;
  Interval length;
};

constexpr UnitInfo kUnits[] = {
    {TimeUnit::kMicrosecond, "us usec usecs usecond useconds microsecond microseconds", {1}},
    {TimeUnit::kMillisecond, "ms msec msecs msecond mseconds millisecond milliseconds", {1000}},
    {TimeUnit::kSecond, "s sec secs second seconds", {kMicrosPerSecond}},
    {TimeUnit::kMinute, "m min mins minute minutes", {kMicrosPerMinute}},
    {TimeUnit::kHour, "h hr hrs hour hours", {kMicrosPerHour}},
    {TimeUnit::kDay, "d day days", {0, 1}},
    {TimeUnit::kWeek, "w week weeks", {0, 7}},
    {TimeUnit::kMonth, "mon mons month months", {0, 0, 1}},
    {TimeUnit::kQuarter, "qtr quarter", {0, 0, 3}},
    {TimeUnit::kYear, "y yr yrs year years", {0, 0, 12}},
    {TimeUnit::kDecade, "dec decs decade decades", {0, 0, 120}},
    {TimeUnit::kCentury, "c cent century centuries", {0, 0, 1200}},
    {TimeUnit::kMillennium, "mil mils millennium millennia millenniums", {0, 0, 12000}},
};

}  // namespace

Interval Interval::checked(__int128_t months, __int128_t days, __int128_t micros) {
  const Interval result{static_cast<std::int64_t>(micros), static_cast<std::int32_t>(days),
                        static_cast<std::int32_t>(months)};
  if (result.months != months || result.days != days || result.micros != micros) {
    throw_interval_overflow();
  }
  return result;
}

Interval operator+(Interval left, Interval right) {
  return Interval::checked(__int128_t{left.months} + right.months,
                           __int128_t{left.days} + right.days,
                           __int128_t{left.micros} + right.micros);
}

Interval operator-(Interval interval) {
  return Interval::checked(-__int128_t{interval.months}, -__int128_t{interval.days},
                           -__int128_t{interval.micros});
}

Interval operator*(Interval interval, double factor) {
  return from_fractions(interval.months * factor, interval.days * factor,
                        static_cast<double>(interval.micros) * factor);
}

Interval operator/(Interval interval, double divisor) {
  if (divisor == 0) {
    throw_division_by_zero();
  }
  return from_fractions(interval.months / divisor, interval.days / divisor,
                        static_cast<double>(interval.micros) / divisor);
}

Interval justify_hours(Interval interval) {
  __int128_t days = interval.days;
  __int128_t micros = interval.micros;
  carry(days, micros, kMicrosPerDay);
  return Interval::checked(interval.months, days, micros);
}

Interval justify_days(Interval interval) {
  __int128_t months = interval.months;
  __int128_t days = interval.days;
  carry(months, days, 30);
  return Interval::checked(months, days, interval.micros);
}

std::int64_t add_interval(std::int64_t timestamp, Interval interval, const TimeZone& zone) {
  if (!is_finite_timestamp(timestamp)) {
    return timestamp;
  }
  if (interval.months != 0) {
    timestamp = from_local(add_months(to_local(timestamp, zone), interval.months), zone);
  }
  if (interval.days != 0) {
    const __int128_t local = to_local(timestamp, zone) + __int128_t{interval.days} * kMicrosPerDay;
    timestamp = from_local(checked_timestamp(local), zone);
  }
  return checked_timestamp(__int128_t{timestamp} + interval.micros);
}

std::string_view interval_fields_text(std::int32_t fields) {
  using namespace interval_field;
  static constexpr std::pair<std::int32_t, std::string_view> kTexts[] = {
      {kYear, "year"},
      {kMonth, "month"},
      {kDay, "day"},
      {kHour, "hour"},
      {kMinute, "minute"},
      {kSecond, "second"},
      {kYear | kMonth, "year to month"},
      {kDay | kHour, "day to hour"},
      {kDay | kHour | kMinute, "day to minute"},
      {kDay | kHour | kMinute | kSecond, "day to second"},
      {kHour | kMinute, "hour to minute"},
      {kHour | kMinute | kSecond, "hour to second"},
      {kMinute | kSecond, "minute to second"}};
  for (const auto& [mask, text] : kTexts) {
    if (mask == fields) {
      return text;
    }
  }
  return {};
}

Interval apply_interval_typmod(Interval interval, std::int32_t typmod) {
  using namespace interval_field;
  const std::int32_t fields = typmod >> 16;
  if ((fields & kSecond) != 0) {
    interval.micros = round_micros(interval.micros, typmod & 0xFFFF);
  } else if ((fields & (kMinute | kHour)) != 0) {
    interval.micros -=
        interval.micros % ((fields & kMinute) != 0 ? kMicrosPerMinute : kMicrosPerHour);
  } else {
    interval.micros = 0;
    interval.days = fields == kDay ? interval.days : 0;
    interval.months -= fields == kYear ? interval.months % 12 : 0;
  }
  return interval;
}

std::optional<TimeUnit> find_time_unit(std::string_view name) {
  static const auto by_name = [] {
    absl::flat_hash_map<std::string_view, TimeUnit> units;
    for (const UnitInfo& info : kUnits) {
      for (const std::string_view spelling : split(info.spellings, ' ')) {
        units.emplace(spelling, info.unit);
      }
    }
    return units;
  }();
  const auto found = by_name.find(name);
  return found == by_name.end() ? std::nullopt : std::optional(found->second);
}

Interval length_of(TimeUnit unit) { return kUnits[static_cast<int>(unit)].length; }

void throw_bad_unit(std::string_view name, TypeId type, bool known) {
  throw SqlError(known ? sqlstate::kFeatureNotSupported : sqlstate::kInvalidParameterValue,
                 "unit \"{}\" not {} for type {}", name, known ? "supported" : "recognized",
                 format_type(type));
}

void append_interval(Interval interval, std::string& out) {
  const std::size_t start = out.size();
  bool after_negative = false;
  const auto start_part = [&](std::int64_t count) {
    out.append(out.size() > start ? " " : "").append(count < 0 ? "-" : (after_negative ? "+" : ""));
    after_negative = count < 0;
  };
  const std::pair<std::int64_t, std::string_view> parts[] = {
      {interval.months / 12, "year"}, {interval.months % 12, "mon"}, {interval.days, "day"}};
  for (const auto& [count, unit] : parts) {
    if (count != 0) {
      start_part(count);
      out += fmt::format("{} {}{}", std::abs(count), unit, count == 1 ? "" : "s");
    }
  }
  if (interval.micros != 0 || out.size() == start) {
    start_part(interval.micros);
    append_short(out, [&](char* to) { return write_clock(to, magnitude(interval.micros)); });
  }
}

}  // namespace baton::types
