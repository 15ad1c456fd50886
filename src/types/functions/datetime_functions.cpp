// Truncating, building and comparing dates and times, and moving them between zones.
#include <cmath>

#include "types/datetime/interval.h"
#include "types/datetime/moment.h"
#include "types/functions/builtins.h"

namespace baton::types {
namespace {

using enum TypeId;

// A name is nearly always the same as in the row before. The result lasts until the next yield.
template <auto kFind>
const auto* find_again(Text name) {
  thread_local std::string last_name;
  thread_local decltype(kFind(name)) last;
  if (!last || name != last_name) {
    auto found = kFind(name);  // It may wait, and other fibers come here meanwhile.
    if (!found) {
      return decltype(&*last)();
    }
    last_name = name;
    last = std::move(found);
  }
  return &*last;
}

std::optional<TimeUnit> find_unit_in_any_case(Text name) { return find_time_unit(to_lower(name)); }

TimeUnit unit_named(Text name, TypeId type) {
  const TimeUnit* unit = find_again<find_unit_in_any_case>(name);
  return unit != nullptr ? *unit : (throw_bad_unit(name, type, false), TimeUnit::kDay);
}

const TimeZone& zone_named(Text name) {
  const TimeZone* zone = find_again<find_zone>(name);
  if (zone == nullptr) {
    throw SqlError(sqlstate::kInvalidParameterValue, "time zone \"{}\" not recognized", name);
  }
  return *zone;
}

// The session's zone if the argument is a timestamptz, and otherwise one that changes nothing.
const TimeZone& zone_of(const Call& call, std::size_t index) {
  static const TimeZone utc;
  return call.args[index].type.id == kTimestampTz ? call.context.zone : utc;
}

Int truncate_days(Int days, TimeUnit unit) {
  if (unit <= TimeUnit::kWeek) {
    return unit == TimeUnit::kDay ? days : days - (weekday(days) + 6) % 7;
  }
  const CivilDate date = civil_from_days(days);
  const int months = length_of(unit).months;
  if (unit <= TimeUnit::kYear) {
    return days_from_civil({date.year, (date.month - 1) / months * months + 1, 1});
  }
  const Int first_year = unit == TimeUnit::kDecade ? 0 : 1;
  return days_from_civil(
      {floor_div<Int>(date.year - first_year, months / 12) * (months / 12) + first_year, 1, 1});
}

Int truncate(Int timestamp, TimeUnit unit, const TimeZone& zone) {
  if (!is_finite_timestamp(timestamp)) {
    return timestamp;
  }
  const Int local = to_local(timestamp, zone);
  if (unit < TimeUnit::kDay) {
    return timestamp - time_of_day(local) % length_of(unit).micros;
  }
  return from_local(checked_timestamp(truncate_days(day_of(local), unit) * kMicrosPerDay), zone);
}

Interval truncate(Interval interval, TimeUnit unit) {
  const Interval length = length_of(unit);
  if (unit == TimeUnit::kWeek) {
    throw_bad_unit("week", kInterval, true);
  }
  return {length.micros == 0 ? 0 : interval.micros - interval.micros % length.micros,
          length.months == 0 ? interval.days : 0,
          interval.months - (length.months == 0 ? 0 : interval.months % length.months)};
}

Int bin(Interval stride, Int timestamp, Int origin) {
  if (!is_finite_timestamp(timestamp)) {
    return timestamp;
  }
  if (stride.months != 0) {
    throw unsupported("binning into intervals containing months or years");
  }
  if (stride.span() <= 0) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "stride must be greater than zero");
  }
  const __int128_t distance = __int128_t{timestamp} - checked_timestamp(origin);
  return checked_timestamp(origin + floor_div(distance, stride.span()) * stride.span());
}

void add_truncation(Registry& registry) {
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    registry
        .function("date_trunc", {kText, type}, type,
                  [](const Call& call, Text unit, Int timestamp) {
                    return truncate(timestamp, unit_named(unit, call.result_type.id),
                                    zone_of(call, 1));
                  })
        .volatility = volatility_over(type);
    registry.function(
        "date_bin", {kInterval, type, type}, type,
        [](Interval stride, Int time, Int origin) { return bin(stride, time, origin); });
  }
  registry.function("date_trunc", {kText, kTimestampTz, kText}, kTimestampTz,
                    [](Text unit, Int timestamp, Text zone) {
                      return truncate(timestamp, unit_named(unit, kTimestampTz),
                                      zone_named(zone).unabbreviated());
                    });
  registry.function("date_trunc", {kText, kInterval}, kInterval, [](Text unit, Interval interval) {
    return truncate(interval, unit_named(unit, kInterval));
  });
}

// Field by field, borrowing the length of the earlier month.
Interval age(Int later, Int earlier) {
  if (checked_timestamp(later) < checked_timestamp(earlier)) {
    return -age(earlier, later);
  }
  const CivilDate to = civil_from_days(day_of(later));
  const CivilDate from = civil_from_days(day_of(earlier));
  Int micros = time_of_day(later) - time_of_day(earlier);
  Int days = to.day - from.day;
  Int months = (to.year - from.year) * 12 + to.month - from.month;
  if (micros < 0) {
    micros += kMicrosPerDay;
    --days;
  }
  if (days < 0) {
    days += days_in_month(from.year, from.month);
    --months;
  }
  return Interval::checked(months, days, micros);
}

void add_ages(Registry& registry) {
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    registry
        .function("age", {type, type}, kInterval,
                  [](const Call& call, Int later, Int earlier) {
                    return age(to_local(later, zone_of(call, 0)),
                               to_local(earlier, zone_of(call, 1)));
                  })
        .volatility = volatility_over(type);
    registry
        .function("age", {type}, kInterval,
                  [](const Call& call, Int earlier) {
                    const Int today =
                        day_of(to_local(call.context.transaction_start, call.context.zone));
                    return age(today * kMicrosPerDay, to_local(earlier, zone_of(call, 0)));
                  })
        .stable();
    registry.function("isfinite", {type}, kBool,
                      [](Int time) { return is_finite_timestamp(time); });
  }
  registry.function("isfinite", {kInterval}, kBool, [](Value /*always_is*/) { return true; });
  registry.function("isfinite", {kDate}, kBool, [](Int date) { return is_finite_date(date); });
}

TimeZone zone_at(Interval offset) {
  if (offset.months != 0 || offset.days != 0 || magnitude(offset.micros) >= kMicrosPerDay) {
    throw SqlError(sqlstate::kInvalidParameterValue, "interval time zone must be less than a day");
  }
  return TimeZone::fixed(static_cast<int>(offset.micros / kMicrosPerSecond));
}

void add_zones(Registry& registry) {
  registry.function("timezone", {kText, kTimestampTz}, kTimestamp,
                    [](Text zone, Int instant) { return to_local(instant, zone_named(zone)); });
  registry.function("timezone", {kText, kTimestamp}, kTimestampTz,
                    [](Text zone, Int local) { return from_local(local, zone_named(zone)); });
  registry.function("timezone", {kInterval, kTimestampTz}, kTimestamp,
                    [](Interval zone, Int instant) { return to_local(instant, zone_at(zone)); });
  registry.function("timezone", {kInterval, kTimestamp}, kTimestampTz,
                    [](Interval zone, Int local) { return from_local(local, zone_at(zone)); });
}

// NaN and huge values come out beyond every range.
__int128_t seconds_to_micros(double seconds) {
  return std::fabs(seconds) < 0x1p64
             ? static_cast<__int128_t>(std::rint(seconds * kMicrosPerSecond))
             : __int128_t{1} << 90;
}

CivilDate date_arguments(Row row) {
  const Int year = row[0].as_int();
  const CivilDate date{year < 0 ? year + 1 : year, static_cast<int>(row[1].as_int()),
                       static_cast<int>(row[2].as_int())};
  if (year == 0 || !is_real_date(date)) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow,
                   "date field value out of range: {}-{:02}-{:02}", year, date.month, date.day);
  }
  return date;
}

Int time_arguments(Row row, std::size_t first) {
  const Int hour = row[first].as_int();
  const Int minute = row[first + 1].as_int();
  const double seconds = row[first + 2].as_double();
  const __int128_t time =
      __int128_t{hour * 60 + minute} * kMicrosPerMinute + seconds_to_micros(seconds);
  if (hour < 0 || minute < 0 || minute > 59 || seconds < 0 || seconds > 60 ||
      time > kMicrosPerDay) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow,
                   "time field value out of range: {}:{:02}:{:02}", hour, minute, seconds);
  }
  return static_cast<Int>(time);
}

Interval interval_arguments(Row row) {
  const auto count = [&](std::size_t i) {
    return __int128_t{i < row.size() ? row[i].as_int() : 0};
  };
  return Interval::checked(count(0) * 12 + count(1), count(2) * 7 + count(3),
                           (count(4) * 60 + count(5)) * kMicrosPerMinute +
                               (row.size() > 6 ? seconds_to_micros(row[6].as_double()) : 0));
}

// Here a bare offset counts east, as in a timestamp. To AT TIME ZONE it counts west.
TimeZone offset_or_zone(Text name) {
  const bool has_sign = name.starts_with('+') || name.starts_with('-');
  try {
    if (const auto offset = has_sign ? parse_utc_offset(name, name) : std::nullopt) {
      return TimeZone::fixed(*offset);
    }
  } catch (const SqlError&) {
    throw SqlError(sqlstate::kInvalidParameterValue, "numeric time zone \"{}\" out of range", name);
  }
  if (!name.empty() && is_digit(name[0])) {
    throw SqlError(sqlstate::kInvalidParameterValue,
                   "invalid input syntax for numeric time zone: \"{}\"", name)
        .with_hint("Numeric time zones must start with \"-\" or \"+\".");
  }
  return zone_named(name);
}

void add_constructors(Registry& registry) {
  const auto zoned = [](Row row) {
    return row.has_null()
               ? Value::null()
               : Value::of_int(from_local(
                     make_timestamp(date_arguments(row), time_arguments(row, 3)),
                     row.size() > 6 ? offset_or_zone(row[6].as_bytes()) : row.call.context.zone));
  };
  add_with_optional(registry, "make_date", {kInt4, kInt4, kInt4}, 3, kDate,
                    [](Row row) { return checked_date(days_from_civil(date_arguments(row))); });
  add_with_optional(registry, "make_time", {kInt4, kInt4, kFloat8}, 3, kTime,
                    [](Row row) { return time_arguments(row, 0); });
  add_with_optional(
      registry, "make_timestamp", {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8}, 6, kTimestamp,
      [](Row row) { return make_timestamp(date_arguments(row), time_arguments(row, 3)); });
  registry
      .function("make_timestamptz", {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8}, kTimestampTz,
                zoned)
      .stable();
  registry.function("make_timestamptz", {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8, kText},
                    kTimestampTz, zoned);
  add_with_optional(registry, "make_interval", {kInt4, kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8},
                    0, kInterval, [](Row row) { return interval_arguments(row); });
  registry.function("to_timestamp", {kFloat8}, kTimestampTz, [](double unix_seconds) {
    if (std::isinf(unix_seconds)) {
      return unix_seconds > 0 ? kTimestampInfinity : kTimestampMinusInfinity;
    }
    return checked_timestamp(seconds_to_micros(unix_seconds - kUnixSecondsAtEpoch));
  });
}

// Each period is two ends in either order, or a start and a length. One end may be unknown.
Value overlaps(Row row) {
  std::array<Value, 4> ends = {row[0], row[1], row[2], row[3]};
  for (const std::size_t first : {0, 2}) {
    Value& start = ends[first];
    Value& end = ends[first + 1];
    if (row.type(first + 1).id == kInterval && !end.is_null()) {
      end = start.is_null() ? start
                            : Value::of_int(add_interval(start.as_int(), Repr<Interval>::from(end),
                                                         zone_of(row.call, 0)));
    }
    if (start.is_null() || (!end.is_null() && end.as_int() < start.as_int())) {
      std::swap(start, end);
    }
    if (start.is_null()) {
      return Value::null();
    }
  }
  const bool unknown = ends[1].is_null() || ends[3].is_null();
  if (ends[0].as_int() == ends[2].as_int()) {
    return unknown ? Value::null() : Value::of_bool(true);
  }
  const Value first_end = ends[0].as_int() < ends[2].as_int() ? ends[1] : ends[3];
  if (!first_end.is_null() && std::max(ends[0].as_int(), ends[2].as_int()) < first_end.as_int()) {
    return Value::of_bool(true);
  }
  return unknown ? Value::null() : Value::of_bool(false);
}

void add_overlaps(Registry& registry) {
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    for (const TypeId first : {type, kInterval}) {
      for (const TypeId second : {type, kInterval}) {
        registry
            .function("overlaps", {type, first, type, second}, kBool,
                      [](Row row) { return overlaps(row); })
            .volatility = volatility_over(type);
      }
    }
  }
  registry.function("overlaps", {kTime, kTime, kTime, kTime}, kBool,
                    [](Row row) { return overlaps(row); });
}

}  // namespace

void add_datetime_functions(Registry& registry) {
  add_truncation(registry);
  add_ages(registry);
  add_zones(registry);
  add_constructors(registry);
  add_overlaps(registry);
}

}  // namespace baton::types
