// Reads dates, times and timestamps: ISO 8601 quickly, and any other spelling through moment.h.
#include <cmath>

#include "types/datetime/calendar.h"
#include "types/datetime/moment.h"
#include "types/datetime/text.h"

namespace baton::types {
namespace {

// Exactly "2026-01-31 23:59:59", then optionally up to six decimals and "+05" or "Z".
bool parse_iso(std::string_view text, Moment& moment) {
  if (text.size() < 19 || text[4] != '-' || text[7] != '-' ||
      (text[10] != ' ' && text[10] != 'T') || text[13] != ':' || text[16] != ':') {
    return false;
  }
  bool valid = true;
  const auto pair = [&](const char* at) {
    valid &= is_digit(at[0]) && is_digit(at[1]);
    return (at[0] - '0') * 10 + (at[1] - '0');
  };
  const CivilDate date{pair(&text[0]) * 100 + pair(&text[2]), pair(&text[5]), pair(&text[8])};
  const ClockTime clock{pair(&text[11]), pair(&text[14]), pair(&text[17])};
  moment.time = ((clock.hour * 60 + clock.minute) * 60 + clock.second) * kMicrosPerSecond;
  text.remove_prefix(19);
  if (take(text, '.')) {
    for (int power = 5; power >= 0 && !text.empty() && is_digit(text[0]); --power) {
      *moment.time += (text[0] - '0') * kPowersOfTen[power];
      text.remove_prefix(1);
    }
  }
  if (text.size() == 3 && (text[0] == '+' || text[0] == '-')) {
    moment.offset = pair(&text[1]) * (text[0] == '+' ? 3600 : -3600);
    valid &= std::abs(*moment.offset) < 16 * 3600;
  } else if (text == "Z") {
    moment.offset = 0;
  } else {
    valid &= text.empty();
  }
  if (!valid || date.year == 0 || !is_real_date(date) || clock.hour > 23 || clock.minute > 59 ||
      clock.second > 59) {
    return false;
  }
  moment.days = days_from_civil(date);
  return true;
}

// Exactly "2026-01-31".
bool parse_iso_date(std::string_view text, Moment& moment) {
  CivilDate date{};
  const bool valid = text.size() == 10 && text[4] == '-' && text[7] == '-' &&
                     parse_whole(text.substr(0, 4), &date.year) &&
                     parse_whole(text.substr(5, 2), &date.month) &&
                     parse_whole(text.substr(8), &date.day) && date.year > 0 && is_real_date(date);
  moment.days = valid ? days_from_civil(date) : 0;
  return valid;
}

// The result is filled in place, since copying it straight after would stall on its small fields.
Moment parse_moment(std::string_view text, TypeId type, const Context& context) {
  Moment moment;
  if (type == TypeId::kTime || !(text.size() == 10 ? parse_iso_date : parse_iso)(text, moment)) {
    moment = read_moment(text, type, context);
  }
  return moment;
}

std::int64_t to_timestamp(const Moment& moment, int offset, std::string_view text) {
  if (moment.infinite != 0) {
    return moment.infinite > 0 ? kTimestampInfinity : kTimestampMinusInfinity;
  }
  const __int128_t micros = __int128_t{*moment.days} * kMicrosPerDay + moment.time.value_or(0) -
                            offset * kMicrosPerSecond;
  if (!timestamp_in_range(micros)) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "timestamp out of range: \"{}\"", text);
  }
  return static_cast<std::int64_t>(micros);
}

}  // namespace

std::int64_t parse_date(std::string_view text, const Context& context) {
  const Moment moment = parse_moment(text, TypeId::kDate, context);
  if (moment.infinite != 0) {
    return moment.infinite > 0 ? kDateInfinity : kDateMinusInfinity;
  }
  if (!date_in_range(*moment.days)) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "date out of range: \"{}\"", text);
  }
  return *moment.days;
}

std::int64_t parse_time(std::string_view text, const Context& context) {
  return *parse_moment(text, TypeId::kTime, context).time;
}

std::int64_t parse_timestamp(std::string_view text, const Context& context) {
  return to_timestamp(parse_moment(text, TypeId::kTimestamp, context), 0, text);
}

std::int64_t parse_timestamptz(std::string_view text, const Context& context) {
  const Moment moment = parse_moment(text, TypeId::kTimestampTz, context);
  const std::int64_t timestamp = to_timestamp(moment, moment.offset.value_or(0), text);
  return moment.offset ? timestamp : from_local(timestamp, moment.zone.value_or(context.zone));
}

double parse_fraction(std::string_view digits) {
  double fraction = 0;
  return parse_whole("0." + std::string(digits), &fraction) ? fraction : 0;
}

void throw_invalid_datetime(std::string_view type_name, std::string_view text) {
  throw SqlError(sqlstate::kInvalidDatetimeFormat, "invalid input syntax for type {}: \"{}\"",
                 type_name, text);
}

}  // namespace baton::types
