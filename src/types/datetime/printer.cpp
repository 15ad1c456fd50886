#include <charconv>

#include "types/datetime/calendar.h"
#include "types/datetime/text.h"

namespace baton::types {
namespace {

char* write_civil(char* to, CivilDate date) {
  const std::int64_t year = date.year > 0 ? date.year : 1 - date.year;
  to = year <= 9999 ? write_two_digits(write_two_digits(to, year / 100), year % 100)
                    : std::to_chars(to, to + 8, year).ptr;
  *to++ = '-';
  to = write_two_digits(to, date.month);
  *to++ = '-';
  return write_two_digits(to, date.day);
}

char* write_offset(char* to, int offset) {
  const int seconds = std::abs(offset);
  *to++ = offset < 0 ? '-' : '+';
  to = write_two_digits(to, seconds / 3600);
  if (seconds % 3600 != 0) {
    *to++ = ':';
    to = write_two_digits(to, seconds / 60 % 60);
  }
  if (seconds % 60 != 0) {
    *to++ = ':';
    to = write_two_digits(to, seconds % 60);
  }
  return to;
}

char* write_word(char* to, std::string_view word) { return to + word.copy(to, word.size()); }

char* write_era(char* to, CivilDate date) { return date.year > 0 ? to : write_word(to, " BC"); }

}  // namespace

char* write_date(char* to, std::int64_t date) {
  if (!is_finite_date(date)) {
    return write_word(to, date > 0 ? "infinity" : "-infinity");
  }
  const CivilDate civil = civil_from_days(date);
  return write_era(write_civil(to, civil), civil);
}

char* write_clock(char* to, std::uint64_t micros) {
  const std::uint64_t seconds = micros / kMicrosPerSecond;
  const std::uint64_t hours = seconds / 3600;
  to = hours < 100 ? write_two_digits(to, hours) : std::to_chars(to, to + 12, hours).ptr;
  *to++ = ':';
  to = write_two_digits(to, seconds / 60 % 60);
  *to++ = ':';
  to = write_two_digits(to, seconds % 60);
  if (const std::uint64_t fraction = micros % kMicrosPerSecond; fraction != 0) {
    *to++ = '.';
    to = write_two_digits(to, fraction / 10000);
    to = write_two_digits(to, fraction / 100 % 100);
    to = write_two_digits(to, fraction % 100);
    while (to[-1] == '0') {
      --to;
    }
  }
  return to;
}

char* write_timestamp(char* to, std::int64_t timestamp, const TimeZone* zone) {
  if (!is_finite_timestamp(timestamp)) {
    return write_date(to, timestamp_to_date(timestamp));
  }
  const int offset = zone != nullptr ? utc_offset(timestamp, *zone) : 0;
  const std::int64_t local = timestamp + offset * kMicrosPerSecond;
  const CivilDate date = civil_from_days(day_of(local));
  to = write_civil(to, date);
  *to++ = ' ';
  to = write_clock(to, time_of_day(local));
  return write_era(zone != nullptr ? write_offset(to, offset) : to, date);
}

}  // namespace baton::types
