// The clock, and arithmetic on dates, times, timestamps and intervals.
#include "types/datetime/interval.h"
#include "types/functions/builtins.h"

namespace baton::types {
namespace {

using enum TypeId;

Int add_days(Int date, Int days) { return is_finite_date(date) ? checked_date(date + days) : date; }

// In the session's zone for a timestamptz, and with no zone for a timestamp or a date.
Int shift(const Call& call, TypeId type, Int start, Interval interval) {
  return add_interval(type == kDate ? date_to_timestamp(start) : start, interval,
                      type == kTimestampTz ? call.context.zone : TimeZone());
}

template <TypeId kType>
void add_shifts(Registry& registry) {
  const TypeId result = kType == kDate ? kTimestamp : kType;
  const Volatility volatility = volatility_over(kType);
  registry
      .op("+", {kType, kInterval}, result,
          [](const Call& call, Int start, Interval interval) {
            return shift(call, kType, start, interval);
          })
      .volatility = volatility;
  registry
      .op("+", {kInterval, kType}, result,
          [](const Call& call, Interval interval, Int start) {
            return shift(call, kType, start, interval);
          })
      .volatility = volatility;
  registry
      .op("-", {kType, kInterval}, result,
          [](const Call& call, Int start, Interval interval) {
            return shift(call, kType, start, -interval);
          })
      .volatility = volatility;
}

void add_differences(Registry& registry) {
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    registry.op("-", {type, type}, kInterval, [](Int later, Int earlier) {
      if (!is_finite_timestamp(later) || !is_finite_timestamp(earlier)) {
        throw SqlError(sqlstate::kDatetimeFieldOverflow, "cannot subtract infinite timestamps");
      }
      return justify_hours(Interval::checked(0, 0, __int128_t{later} - earlier));
    });
  }
  registry.op("-", {kDate, kDate}, kInt4, [](Int later, Int earlier) {
    if (!is_finite_date(later) || !is_finite_date(earlier)) {
      throw SqlError(sqlstate::kDatetimeFieldOverflow, "cannot subtract infinite dates");
    }
    return later - earlier;
  });
  registry.op("-", {kTime, kTime}, kInterval, [](Int a, Int b) { return Interval{a - b}; });
}

void add_dates_and_times(Registry& registry) {
  registry.op("+", {kDate, kInt4}, kDate, [](Int date, Int days) { return add_days(date, days); });
  registry.op("+", {kInt4, kDate}, kDate, [](Int days, Int date) { return add_days(date, days); });
  registry.op("-", {kDate, kInt4}, kDate, [](Int date, Int days) { return add_days(date, -days); });
  registry.op("+", {kDate, kTime}, kTimestamp,
              [](Int date, Int time) { return add_interval(date_to_timestamp(date), {time}); });
  registry.op("+", {kTime, kDate}, kTimestamp,
              [](Int time, Int date) { return add_interval(date_to_timestamp(date), {time}); });
  registry.op("+", {kTime, kInterval}, kTime,
              [](Int time, Interval by) { return time_of_day(time + by.micros % kMicrosPerDay); });
  registry.op("+", {kInterval, kTime}, kTime,
              [](Interval by, Int time) { return time_of_day(time + by.micros % kMicrosPerDay); });
  registry.op("-", {kTime, kInterval}, kTime,
              [](Int time, Interval by) { return time_of_day(time - by.micros % kMicrosPerDay); });
}

void add_intervals(Registry& registry) {
  const auto pair = {kInterval, kInterval};
  registry.op("+", pair, kInterval, [](Interval a, Interval b) { return a + b; });
  registry.op("-", pair, kInterval, [](Interval a, Interval b) { return a + -b; });
  registry.op("-", {kInterval}, kInterval, [](Interval a) { return -a; });
  registry.op("*", {kInterval, kFloat8}, kInterval, [](Interval a, double b) { return a * b; });
  registry.op("*", {kFloat8, kInterval}, kInterval, [](double a, Interval b) { return b * a; });
  registry.op("/", {kInterval, kFloat8}, kInterval, [](Interval a, double b) { return a / b; });
  registry.function("justify_hours", {kInterval}, kInterval,
                    [](Interval a) { return justify_hours(a); });
  registry.function("justify_days", {kInterval}, kInterval,
                    [](Interval a) { return justify_days(a); });
  registry.function("justify_interval", {kInterval}, kInterval, [](Interval a) {
    const __int128_t days = a.span() / kMicrosPerDay;
    return Interval::checked(days / 30, days % 30, a.span() % kMicrosPerDay);
  });
}

void add_clocks(Registry& registry) {
  for (const Text name : {"now", "transaction_timestamp"}) {
    registry
        .function(name, {}, kTimestampTz,
                  [](const Call& call) { return call.context.transaction_start; })
        .stable();
  }
  registry
      .function("statement_timestamp", {}, kTimestampTz,
                [](const Call& call) { return call.context.statement_start; })
      .stable();
  registry.function("clock_timestamp", {}, kTimestampTz, [] { return current_timestamp(); })
      .varying();
}

}  // namespace

void add_datetime_operators(Registry& registry) {
  add_shifts<kDate>(registry);
  add_shifts<kTimestamp>(registry);
  add_shifts<kTimestampTz>(registry);
  add_differences(registry);
  add_dates_and_times(registry);
  add_intervals(registry);
  add_clocks(registry);
}

}  // namespace baton::types
