#include <charconv>

#include "types/datetime/calendar.h"
#include "types/datetime/text.h"

namespace baton::types {
namespace {

using DateForm = DateStyle::Form;

char* write_year(char* to, CivilDate date) {
  const std::int64_t year = date.year > 0 ? date.year : 1 - date.year;
  return year <= 9999 ? write_two_digits(write_two_digits(to, year / 100), year % 100)
                      : std::to_chars(to, to + 8, year).ptr;
}

char* write_year_last(char* to, CivilDate date, DateStyle style) {
  const bool is_german = style.form == DateForm::kGerman;
  const char separator = is_german ? '.' : (style.form == DateForm::kSql ? '/' : '-');
  const bool is_day_first = is_german || style.order == DateStyle::Order::kDayFirst;
  to = write_two_digits(to, is_day_first ? date.day : date.month);
  *to++ = separator;
  to = write_two_digits(to, is_day_first ? date.month : date.day);
  *to++ = separator;
  return write_year(to, date);
}

char* write_civil(char* to, CivilDate date, DateStyle style) {
  if (style.form != DateForm::kIso) [[unlikely]] {
    return write_year_last(to, date, style);
  }
  to = write_year(to, date);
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

// "Wed Dec 17 07:37:16 1997".
char* write_in_words(char* to, std::int64_t local, DateStyle::Order order) {
  const CivilDate date = civil_from_days(day_of(local));
  const std::string_view month = kMonthNames[date.month - 1].substr(0, 3);
  to = write_word(write_word(to, kDayNames[weekday(day_of(local))].substr(0, 3)), " ");
  to = order == DateStyle::Order::kDayFirst
           ? write_word(write_word(write_two_digits(to, date.day), " "), month)
           : write_two_digits(write_word(write_word(to, month), " "), date.day);
  to = write_clock(write_word(to, " "), time_of_day(local));
  return write_year(write_word(to, " "), date);
}

char* write_abbreviation(char* to, std::int64_t instant, const TimeZone& zone) {
  constexpr std::size_t kMostLetters = 10;
  return write_word(write_word(to, " "), zone_abbreviation(instant, zone).substr(0, kMostLetters));
}

}  // namespace

char* write_date(char* to, std::int64_t date, DateStyle style) {
  if (!is_finite_date(date)) {
    return write_word(to, date > 0 ? "infinity" : "-infinity");
  }
  const CivilDate civil = civil_from_days(date);
  return write_era(write_civil(to, civil, style), civil);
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

[[gnu::flatten]] char* write_timestamp(char* to, std::int64_t timestamp, const TimeZone* zone,
                                       DateStyle style) {
  if (!is_finite_timestamp(timestamp)) {
    return write_date(to, timestamp_to_date(timestamp), style);
  }
  const int offset = zone != nullptr ? zone->offset_at(floor_div(timestamp, kMicrosPerSecond)) : 0;
  const std::int64_t local = timestamp + offset * kMicrosPerSecond;
  const CivilDate date = civil_from_days(day_of(local));
  if (style.form == DateForm::kPostgres) [[unlikely]] {
    to = write_in_words(to, local, style.order);
  } else {
    to = write_civil(to, date, style);
    *to++ = ' ';
    to = write_clock(to, time_of_day(local));
  }
  if (zone != nullptr) {
    to = style.form == DateForm::kIso ? write_offset(to, offset)
                                      : write_abbreviation(to, timestamp, *zone);
  }
  return write_era(to, date);
}

}  // namespace baton::types
