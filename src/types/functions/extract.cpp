// extract() and date_part().
#include "types/datetime/interval.h"
#include "types/functions/builtins.h"
#include "types/numeric.h"

namespace baton::types {
namespace {

using enum TypeId;

enum class Special : std::uint8_t {
  kNone,
  kEpoch,
  kDow,
  kIsoDow,
  kDoy,
  kIsoYear,
  kJulian,
  kZone,
  kZoneHour,
  kZoneMinute,
};

struct Part {
  Part(Text text, TypeId source) : name(to_lower(text)), type(source), unit(find_time_unit(name)) {
    static constexpr std::pair<Text, Special> kSpecials[] = {
        {"epoch", Special::kEpoch},
        {"dow", Special::kDow},
        {"isodow", Special::kIsoDow},
        {"doy", Special::kDoy},
        {"isoyear", Special::kIsoYear},
        {"julian", Special::kJulian},
        {"timezone", Special::kZone},
        {"timezone_hour", Special::kZoneHour},
        {"timezone_minute", Special::kZoneMinute}};
    for (const auto& [spelling, meaning] : kSpecials) {
      special = spelling == name ? meaning : special;
    }
    if (!unit && special == Special::kNone) {
      throw_bad_unit(name, type, false);
    }
  }

  [[noreturn]] void refuse() const { throw_bad_unit(name, type, true); }
  bool is_clock() const { return unit && *unit < TimeUnit::kDay; }

  std::string name;
  TypeId type;
  std::optional<TimeUnit> unit;
  Special special = Special::kNone;
};

Value clock_part(TimeUnit unit, Int micros) {
  switch (unit) {
    case TimeUnit::kHour:
      return Value::of_int(split_clock(micros).hour);
    case TimeUnit::kMinute:
      return Value::of_int(split_clock(micros).minute);
    default:
      return Value::of_decimal(micros % kMicrosPerMinute, 3 * static_cast<int>(unit));
  }
}

// There is no year, century or millennium zero.
Int ordinal(Int year, Int length) {
  return year > 0 ? (year + length - 1) / length : -((length - year) / length);
}

Int calendar_part(const Part& part, Int days) {
  const CivilDate date = civil_from_days(days);
  switch (part.special) {
    case Special::kNone:
      break;
    case Special::kDow:
      return weekday(days);
    case Special::kIsoDow:
      return (weekday(days) + 6) % 7 + 1;
    case Special::kDoy:
      return days - days_from_civil({date.year, 1, 1}) + 1;
    case Special::kIsoYear:
      return ordinal(iso_week(days).year, 1);
    case Special::kJulian:
      return days + kJulianDayAtEpoch;
    default:
      part.refuse();
  }
  switch (*part.unit) {
    case TimeUnit::kDay:
      return date.day;
    case TimeUnit::kWeek:
      return iso_week(days).week;
    case TimeUnit::kMonth:
      return date.month;
    case TimeUnit::kQuarter:
      return (date.month + 2) / 3;
    case TimeUnit::kDecade:
      return floor_div<Int>(date.year, 10);
    default:
      return part.is_clock() ? (part.refuse(), 0)
                             : ordinal(date.year, length_of(*part.unit).months / 12);
  }
}

// Parts that only grow are infinite too. Those that go round are NULL.
Value infinite_part(const Part& part, bool negative) {
  const bool grows = part.unit >= TimeUnit::kYear || part.special == Special::kEpoch ||
                     part.special == Special::kIsoYear || part.special == Special::kJulian;
  return grows ? numeric::infinity(negative) : Value::null();
}

Value date_part(const Part& part, Int date) {
  if (!is_finite_date(date) && !part.is_clock()) {
    return infinite_part(part, date < 0);
  }
  return Value::of_int(part.special == Special::kEpoch ? date * 86400 + kUnixSecondsAtEpoch
                                                       : calendar_part(part, date));
}

Value timestamp_part(const Part& part, Int timestamp, Context& context) {
  if (!is_finite_timestamp(timestamp)) {
    return infinite_part(part, timestamp < 0);
  }
  Arena& arena = *context.arena;
  if (part.special == Special::kEpoch) {
    return numeric::from_int128(__int128_t{timestamp} + kUnixSecondsAtEpoch * kMicrosPerSecond, 6,
                                arena);
  }
  const int offset = part.type == kTimestampTz ? utc_offset(timestamp, context.zone) : 0;
  const Int local = timestamp + offset * kMicrosPerSecond;
  if (part.type == kTimestampTz && part.special >= Special::kZone) {
    return Value::of_int(part.special == Special::kZone       ? offset
                         : part.special == Special::kZoneHour ? offset / 3600
                                                              : offset / 60 % 60);
  }
  if (part.is_clock()) {
    return clock_part(*part.unit, time_of_day(local));
  }
  const Value whole = Value::of_int(calendar_part(part, day_of(local)));
  if (part.special != Special::kJulian) {
    return whole;
  }
  return numeric::add(
      whole,
      numeric::divide(Value::of_int(time_of_day(local)), Value::of_int(kMicrosPerDay), arena),
      arena);
}

Value interval_part(const Part& part, Interval interval, Arena& arena) {
  if (part.special == Special::kEpoch) {
    constexpr Int kMicrosPerYear = 365 * kMicrosPerDay + kMicrosPerDay / 4;
    const Interval rest{interval.micros, interval.days, interval.months % 12};
    return numeric::from_int128(rest.span() + __int128_t{interval.months / 12} * kMicrosPerYear, 6,
                                arena);
  }
  if (part.is_clock()) {
    return clock_part(*part.unit, interval.micros);
  }
  if (!part.unit || part.unit == TimeUnit::kWeek || part.type == kTime) {
    part.refuse();
  }
  switch (*part.unit) {
    case TimeUnit::kDay:
      return Value::of_int(interval.days);
    case TimeUnit::kMonth:
      return Value::of_int(interval.months % 12);
    case TimeUnit::kQuarter:
      return Value::of_int(interval.months % 12 / 3 + 1);
    default:
      return Value::of_int(interval.months / length_of(*part.unit).months);
  }
}

Value part_of(const Part& part, Value source, Context& context) {
  switch (part.type) {
    case kDate:
      return date_part(part, source.as_int());
    case kTime:
      return interval_part(part, {source.as_int()}, *context.arena);
    case kInterval:
      return interval_part(part, Repr<Interval>::from(source), *context.arena);
    default:
      return timestamp_part(part, source.as_int(), context);
  }
}

// The name of the part is nearly always a constant, so it is looked up only when it changes.
void extract_batch(const Call& call, Value* out) {
  const bool as_float = call.result_type.id == kFloat8;
  const bool widen_date = as_float && call.args[1].type.id == kDate;
  std::optional<Part> part;
  Value part_name;
  for (std::size_t row = 0; row < call.rows; ++row) {
    const Value name = call.args[0][row];
    const Value source = call.args[1][row];
    out[row] = Value::null();
    if (name.is_null() || source.is_null()) {
      continue;
    }
    if (!name.identical(std::exchange(part_name, name))) {
      part.emplace(name.as_bytes(), widen_date ? kTimestamp : call.args[1].type.id);
    }
    const Value result =
        part_of(*part, widen_date ? Value::of_int(date_to_timestamp(source.as_int())) : source,
                call.context);
    out[row] =
        as_float && !result.is_null() ? Value::of_double(numeric::to_double(result)) : result;
  }
}

}  // namespace

void add_extract(Registry& registry) {
  for (const TypeId type : {kDate, kTime, kTimestamp, kTimestampTz, kInterval}) {
    for (const TypeId result : {kNumeric, kFloat8}) {
      registry
          .add(FunctionKind::kScalar, result == kNumeric ? "extract" : "date_part",
               std::array{kText, type}, result, extract_batch)
          .volatility = volatility_over(type);
    }
  }
}

}  // namespace baton::types
