// Reads a date or time by a pattern: first the fields that the text gives, then what they add up
// to. As in PostgreSQL, a field whose value is zero counts as not given.
#include <algorithm>
#include <span>
#include <tuple>

#include "types/datetime/calendar.h"
#include "types/datetime/pattern.h"
#include "types/utf8.h"

namespace baton::types {
namespace {

using Int = std::int64_t;
using Text = std::string_view;

enum class Calendar : std::uint8_t { kEither, kGregorian, kIsoWeeks };

struct Fields {
  Int century = 0, year = 0, before_christ = 0;
  Int month = 0, week = 0, week_of_month = 0, quarter = 0;
  Int julian_day = 0, day_of_year = 0, day = 0, weekday = 0;  // Sunday is 1.
  Int hour = 0, afternoon = 0, minute = 0, second = 0, second_of_day = 0, millis = 0, micros = 0;
  Int zone_sign = 0, zone_hours = 0, zone_minutes = 0;
  int year_digits = 0;
  int precision = -1;
  bool twelve_hours = false;
  Calendar calendar = Calendar::kEither;
};

struct NumberField {
  Text keyword;
  Int Fields::* value;
  std::size_t width;
  Calendar calendar = Calendar::kEither;
};

constexpr NumberField kNumberFields[] = {
    {"YYYY", &Fields::year, 4, Calendar::kGregorian},
    {"MM", &Fields::month, 2, Calendar::kGregorian},
    {"DD", &Fields::day, 2, Calendar::kGregorian},
    {"HH24", &Fields::hour, 2},
    {"MI", &Fields::minute, 2},
    {"SS", &Fields::second, 2},
    {"HH12", &Fields::hour, 2},
    {"MS", &Fields::millis, 3},
    {"US", &Fields::micros, 6},
    {"SSSS", &Fields::second_of_day, 4},
    {"YYY", &Fields::year, 3, Calendar::kGregorian},
    {"YY", &Fields::year, 2, Calendar::kGregorian},
    {"Y", &Fields::year, 1, Calendar::kGregorian},
    {"DDD", &Fields::day_of_year, 3, Calendar::kGregorian},
    {"D", &Fields::weekday, 1, Calendar::kGregorian},
    {"WW", &Fields::week, 2, Calendar::kGregorian},
    {"W", &Fields::week_of_month, 1, Calendar::kGregorian},
    {"IYYY", &Fields::year, 4, Calendar::kIsoWeeks},
    {"IYY", &Fields::year, 3, Calendar::kIsoWeeks},
    {"IY", &Fields::year, 2, Calendar::kIsoWeeks},
    {"I", &Fields::year, 1, Calendar::kIsoWeeks},
    {"IW", &Fields::week, 2, Calendar::kIsoWeeks},
    {"IDDD", &Fields::day_of_year, 3, Calendar::kIsoWeeks},
    {"ID", &Fields::weekday, 1, Calendar::kIsoWeeks},
    {"Q", &Fields::quarter, 1},
    {"CC", &Fields::century, 2},
    {"J", &Fields::julian_day, 1},
    {"TZM", &Fields::zone_minutes, 2},
};

const NumberField* find_number_field(Text keyword) {
  const auto* found = std::ranges::find(kNumberFields, keyword, &NumberField::keyword);
  return found == std::end(kNumberFields) ? nullptr : found;
}

bool starts_with_digit(const PatternToken& token) {
  return token.keyword.empty() ? is_digit(token.written[0])
                               : token.keyword == "Y,YYY" || token.keyword.starts_with("FF") ||
                                     find_number_field(token.keyword);
}

bool is_separator(char c) { return is_space(c) || absl::ascii_ispunct(c); }

// The nearest year to 2020 that ends so.
Int complete_year(Int year) {
  return year + (year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : year < 1000 ? 1000 : 0);
}

class FieldReader {
 public:
  FieldReader(Text text, Text pattern) : rest_(text) {
    const auto read = read_pattern(pattern);
    const std::span<const PatternToken> tokens = read->tokens;
    for (std::size_t i = 0; i < tokens.size() && !rest_.empty(); ++i) {
      token_ = &tokens[i];
      exact_ |= token_->keyword == "FX";
      if (i == 0 || !token_->keyword.empty()) {
        skip_spaces();
      }
      if (token_->keyword.empty()) {
        pass_literal();
        continue;
      }
      fixed_width_ = !token_->unpadded && token_->ordinal.empty() && i + 1 < tokens.size() &&
                     starts_with_digit(tokens[i + 1]);
      read_field();
      spare_ = 0;
      skip_spaces();
    }
  }

  const Fields& fields() const { return fields_; }

 private:
  [[noreturn]] void fail() const {
    throw SqlError(sqlstate::kInvalidDatetimeFormat, "invalid value \"{}\" for \"{}\"",
                   utf8::prefix(rest_, std::ssize(token_->written)), token_->written);
  }

  void skip_spaces() { spare_ += exact_ ? 0 : std::ssize(take_while(rest_, is_space)); }

  // A separator stands for any separator or none, and anything else for any character.
  void pass_literal() {
    if (!exact_ && !token_->quoted && is_separator(token_->written[0])) {
      if (!rest_.empty() && is_separator(rest_[0])) {
        rest_.remove_prefix(1);
      } else {
        --spare_;
      }
    } else if (!exact_ && spare_ > 0) {
      --spare_;
    } else {
      utf8::take_character(rest_);
    }
  }

  void set(Int& field, Int value) const {
    if (field != 0 && field != value) {
      throw SqlError(sqlstate::kInvalidDatetimeFormat,
                     "conflicting values for \"{}\" field in formatting string", token_->written);
    }
    field = value;
  }

  void use(Calendar calendar) {
    if (calendar != Calendar::kEither &&
        std::exchange(fields_.calendar, calendar) ==
            (calendar == Calendar::kGregorian ? Calendar::kIsoWeeks : Calendar::kGregorian)) {
      throw SqlError(sqlstate::kInvalidDatetimeFormat, "invalid combination of date conventions")
          .with_hint("Do not mix Gregorian and ISO week date conventions in a pattern.");
    }
  }

  // With any sign, from at most `most` characters.
  Int take_number(std::size_t most) {
    take_while(rest_, is_space);
    Text window = rest_.substr(0, most);
    const bool negative = take_sign(window);
    const Text digits = take_digits(window);
    std::int32_t value = 0;
    if (digits.empty()) {
      fail();
    }
    if (!parse_whole(digits, &value)) {
      throw SqlError(sqlstate::kDatetimeFieldOverflow,
                     "value for \"{}\" in source string is out of range", token_->written);
    }
    rest_.remove_prefix(window.data() - rest_.data());
    return negative ? -value : value;
  }

  // Returns how many characters it took.
  std::size_t read_number(Int& field, std::size_t width) {
    const std::size_t before = rest_.size();
    take_while(rest_, is_space);
    const Text start = rest_;
    const Int value = take_number(fixed_width_ ? width : Text::npos);
    if (fixed_width_ && start.size() - rest_.size() < width) {
      rest_ = start;
      fail();
    }
    set(field, value);
    const std::size_t taken = before - rest_.size();
    if (!token_->keyword.starts_with("TZ")) {
      rest_ = utf8::skip(rest_, std::ssize(token_->ordinal));
    }
    return taken;
  }

  void read_fraction(Int& field, std::size_t width, std::size_t full_width) {
    const std::size_t taken = read_number(field, width);
    field *= taken < full_width ? kPowersOfTen[full_width - taken] : 1;
  }

  void read_number_field(const NumberField& field) {
    use(field.calendar);
    Int& value = fields_.*field.value;
    if (field.keyword == "MS" || field.keyword == "US") {
      read_fraction(value, field.width, field.width);
      return;
    }
    const std::size_t taken = read_number(value, field.width);
    if (field.value == &Fields::year) {
      fields_.year_digits = static_cast<int>(field.width);
      value = field.width < 4 && taken < 4 ? complete_year(value) : value;
    } else if (field.keyword == "ID") {
      value = value >= 7 ? 1 : value + 1;
    } else if (field.keyword == "Q") {
      value = 0;  // It says nothing that the month does not.
    } else if (field.keyword == "TZM" && fields_.zone_sign == 0) {
      fields_.zone_sign = 1;
    }
    fields_.twelve_hours |= field.keyword == "HH12";
  }

  // The longest that fits, counted from zero.
  Int take_name(std::span<const Text> names, std::size_t letters = Text::npos) {
    std::size_t longest = 0;
    Int found = 0;
    for (Int i = 0; i < std::ssize(names); ++i) {
      const Text name = names[i].substr(0, letters);
      if (name.size() > longest && equals_ignoring_case(rest_.substr(0, name.size()), name)) {
        longest = name.size();
        found = i;
      }
    }
    if (longest == 0) {
      fail();
    }
    rest_.remove_prefix(longest);
    return found;
  }

  void read_year_with_comma() {
    use(Calendar::kGregorian);
    const Int thousands = take_number(Text::npos);
    if (!take(rest_, ',')) {
      fail();
    }
    set(fields_.year, thousands * 1000 + take_number(3));
    fields_.year_digits = 4;
    rest_ = utf8::skip(rest_, std::ssize(token_->ordinal));
  }

  void read_zone_hours() {
    // A separator that had no counterpart in the pattern may have been the sign.
    const bool passed_minus = spare_ > 0 && *(rest_.data() - 1) == '-';
    const bool west = !take(rest_, '+') && !take(rest_, ' ') && (take(rest_, '-') || passed_minus);
    fields_.zone_sign = west ? -1 : 1;
    read_number(fields_.zone_hours, 2);
  }

  void read_field() {
    const Text keyword = token_->keyword;
    const bool dotted = keyword.ends_with('.');
    if (const NumberField* field = find_number_field(keyword)) {
      read_number_field(*field);
    } else if (keyword.starts_with("MON") || keyword == "RM") {
      use(Calendar::kGregorian);
      set(fields_.month, 1 + take_name(keyword == "RM" ? kRomanMonths : kMonthNames,
                                       keyword == "MON" ? 3 : Text::npos));
    } else if (keyword == "DAY" || keyword == "DY") {
      set(fields_.weekday, take_name(kDayNames, keyword == "DY" ? 3 : Text::npos));
      ++fields_.weekday;
    } else if (keyword.starts_with("FF")) {
      fields_.precision = keyword[2] - '0';
      read_fraction(fields_.micros, fields_.precision, 6);
    } else if (keyword == "Y,YYY") {
      read_year_with_comma();
    } else if (keyword == "TZH") {
      read_zone_hours();
    } else if (keyword == "TZ" || keyword == "OF") {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "formatting field \"{}\" is only supported in to_char", token_->written);
    } else if (keyword.find('M') != Text::npos) {
      set(fields_.afternoon,
          take_name(std::array<Text, 2>{dotted ? "A.M." : "AM", dotted ? "P.M." : "PM"}));
      fields_.twelve_hours = true;
    } else if (keyword != "FX") {
      set(fields_.before_christ,
          take_name(std::array<Text, 2>{dotted ? "A.D." : "AD", dotted ? "B.C." : "BC"}));
    }
  }

  Text rest_;
  const PatternToken* token_ = nullptr;
  Fields fields_;
  bool exact_ = false;        // After FX.
  bool fixed_width_ = false;  // Nothing separates this field from the digits of the next.
  Int spare_ = 0;             // Characters passed since the last field, beyond the pattern's.
};

[[noreturn]] void throw_field_overflow(Text text) {
  throw SqlError(sqlstate::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"",
                 text);
}

Int year_of(const Fields& fields) {
  const Int sign = fields.before_christ != 0 ? -1 : 1;
  const Int century = fields.century * sign;
  if (century == 0 || (fields.year != 0 && fields.year_digits > 2)) {
    return fields.year * sign + (fields.year * sign < 0 ? 1 : 0);
  }
  const Int within = fields.year % 100;
  if (century > 0) {
    return (century - 1) * 100 + (fields.year == 0 ? 1 : (within == 0 ? 100 : within));
  }
  return within == 0 ? century * 100 + 1 : (century + 1) * 100 - within + 1;
}

Int first_iso_monday(Int year) {
  const Int fourth = days_from_civil({year, 1, 4});
  return fourth - (weekday(fourth) + 6) % 7;
}

// The day of the year fills in whichever of the month and the day is still the first.
void apply_day_of_year(Int day_of_year, Int year, Int& month, Int& day) {
  int own_month = 1;
  for (; own_month <= 12 && day_of_year > days_in_month(year, own_month); ++own_month) {
    day_of_year -= days_in_month(year, own_month);
  }
  month = month <= 1 ? own_month : month;
  day = day <= 1 ? day_of_year : day;
}

Int days_of(const Fields& fields, Text text) {
  Int year = year_of(fields);
  Int month = 1;
  Int day = 1;
  bool has_year = fields.year != 0 || fields.century != 0;
  const auto move_to = [&](Int days) {
    const CivilDate date = civil_from_days(days);
    std::tie(year, month, day, has_year) = std::tuple(date.year, date.month, date.day, true);
  };
  const bool by_weeks = fields.calendar == Calendar::kIsoWeeks;
  Int day_of_year = fields.day_of_year;
  if (fields.julian_day != 0) {
    move_to(checked_date(fields.julian_day - kJulianDayAtEpoch));
  }
  if (fields.week != 0 && by_weeks) {
    const Int from_monday = fields.weekday > 1 ? fields.weekday - 2 : (fields.weekday == 0 ? 0 : 6);
    move_to(checked_date(first_iso_monday(year) + (fields.week - 1) * 7 + from_monday));
  } else if (fields.week != 0) {
    day_of_year = (fields.week - 1) * 7 + 1;
  }
  day = fields.week_of_month != 0 ? (fields.week_of_month - 1) * 7 + 1
                                  : (fields.day != 0 ? fields.day : day);
  month = fields.month != 0 ? fields.month : month;
  if (day_of_year != 0 && (month <= 1 || day <= 1)) {
    if (year == 0 && fields.before_christ == 0) {
      throw SqlError(sqlstate::kInvalidDatetimeFormat,
                     "cannot calculate day of year without year information");
    }
    if (by_weeks) {
      move_to(checked_date(first_iso_monday(year) + day_of_year - 1));
    } else {
      apply_day_of_year(day_of_year, year, month, day);
    }
  }
  if (month < 1 || month > 12 || day < 1 ||
      day > (has_year ? days_in_month(year, static_cast<int>(month)) : 31)) {
    throw_field_overflow(text);
  }
  return days_from_civil({year, static_cast<int>(month), static_cast<int>(day)});
}

Int hour_of(const Fields& fields) {
  const Int hour = fields.hour != 0 ? fields.hour : fields.second_of_day / 3600;
  if (fields.twelve_hours && (hour < 1 || hour > 12)) {
    throw SqlError(sqlstate::kInvalidDatetimeFormat, "hour \"{}\" is invalid for the 12-hour clock",
                   hour)
        .with_hint("Use the 24-hour clock, or give an hour between 1 and 12.");
  }
  return fields.twelve_hours ? hour % 12 + 12 * fields.afternoon : hour;
}

struct Reading {
  Reading(Text text, Text pattern) : fields(FieldReader(text, pattern).fields()) {
    const ClockTime clock{hour_of(fields),
                          fields.minute != 0 ? fields.minute : fields.second_of_day / 60 % 60,
                          fields.second != 0 ? fields.second : fields.second_of_day % 60,
                          fields.millis * 1000 + fields.micros};
    days = days_of(fields, text);
    if (std::min({clock.hour, clock.minute, clock.second, clock.micros}) < 0 || clock.hour > 23 ||
        clock.minute > 59 || clock.second > 59 || clock.micros >= kMicrosPerSecond) {
      throw_field_overflow(text);
    }
    if (std::min(fields.zone_hours, fields.zone_minutes) < 0 || fields.zone_hours > 15 ||
        fields.zone_minutes > 59) {
      throw SqlError(sqlstate::kInvalidTimeZoneDisplacementValue,
                     "time zone displacement out of range: \"{}\"", text);
    }
    time = ((clock.hour * 60 + clock.minute) * 60 + clock.second) * kMicrosPerSecond + clock.micros;
  }

  Fields fields;
  Int days = 0;
  Int time = 0;
};

}  // namespace

Int read_date(Text text, Text pattern) { return checked_date(Reading(text, pattern).days); }

Int read_instant(Text text, Text pattern, const TimeZone& zone) {
  const auto [fields, days, time] = Reading(text, pattern);
  const Int local = checked_timestamp(__int128_t{days} * kMicrosPerDay + time);
  const Int offset = fields.zone_sign * (fields.zone_hours * 60 + fields.zone_minutes);
  return round_micros(fields.zone_sign != 0 ? checked_timestamp(local - offset * kMicrosPerMinute)
                                            : from_local(local, zone),
                      fields.precision);
}

}  // namespace baton::types
