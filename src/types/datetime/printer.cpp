#include <charconv>

#include "types/datetime/calendar.h"
#include "types/datetime/text.h"

namespace baton::types {
namespace {

using Buffer = std::array<char, 64>;

char* write_date(char* to, CivilDate date) {
  const std::int64_t year = date.year > 0 ? date.year : 1 - date.year;
  to = year <= 9999 ? write_two_digits(write_two_digits(to, year / 100), year % 100)
                    : std::to_chars(to, to + 8, year).ptr;
  *to++ = '-';
  to = write_two_digits(to, date.month);
  *to++ = '-';
  return write_two_digits(to, date.day);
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

void append_with_era(const Buffer& buffer, const char* end, CivilDate date, std::string& out) {
  out.append(buffer.data(), end - buffer.data());
  if (date.year <= 0) {
    out += " BC";
  }
}

}  // namespace

void append_date(std::int64_t date, std::string& out) {
  if (!is_finite_date(date)) {
    out += date > 0 ? "infinity" : "-infinity";
    return;
  }
  Buffer buffer;
  const CivilDate civil = civil_from_days(date);
  append_with_era(buffer, write_date(buffer.data(), civil), civil, out);
}

void append_clock(std::uint64_t micros, std::string& out) {
  Buffer buffer;
  out.append(buffer.data(), write_clock(buffer.data(), micros) - buffer.data());
}

void append_timestamp(std::int64_t timestamp, const absl::TimeZone* zone, std::string& out) {
  if (!is_finite_timestamp(timestamp)) {
    append_date(timestamp_to_date(timestamp), out);
    return;
  }
  const int offset = zone != nullptr ? utc_offset(timestamp, *zone) : 0;
  const std::int64_t local = timestamp + offset * kMicrosPerSecond;
  const CivilDate date = civil_from_days(day_of(local));
  Buffer buffer;
  char* end = write_date(buffer.data(), date);
  *end++ = ' ';
  end = write_clock(end, time_of_day(local));
  append_with_era(buffer, zone != nullptr ? write_offset(end, offset) : end, date, out);
}

}  // namespace baton::types
