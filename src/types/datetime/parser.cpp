// Reads dates, times and timestamps: ISO 8601 quickly, and the other common spellings by tokens.
#include <absl/container/inlined_vector.h>

#include <cmath>

#include "types/datetime/calendar.h"
#include "types/datetime/text.h"

namespace baton::types {
namespace {

constexpr std::size_t kMaxInputBytes = 256;

struct Moment {
  std::optional<std::int64_t> days;
  std::optional<std::int64_t> time;
  std::optional<int> offset;  // Seconds east of UTC.
  std::optional<absl::TimeZone> zone;
  int infinite = 0;  // The sign of an infinity.
};

// Exactly "2026-01-31 23:59:59", then optionally up to six decimals and "+05" or "Z".
std::optional<Moment> parse_iso(std::string_view text) {
  if (text.size() < 19 || text[4] != '-' || text[7] != '-' ||
      (text[10] != ' ' && text[10] != 'T') || text[13] != ':' || text[16] != ':') {
    return std::nullopt;
  }
  bool valid = true;
  const auto pair = [&](const char* at) {
    valid &= is_digit(at[0]) && is_digit(at[1]);
    return (at[0] - '0') * 10 + (at[1] - '0');
  };
  const CivilDate date{pair(&text[0]) * 100 + pair(&text[2]), pair(&text[5]), pair(&text[8])};
  const ClockTime clock{pair(&text[11]), pair(&text[14]), pair(&text[17])};
  Moment moment{.time = ((clock.hour * 60 + clock.minute) * 60 + clock.second) * kMicrosPerSecond};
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
    return std::nullopt;
  }
  moment.days = days_from_civil(date);
  return moment;
}

// The index of the name that `word` spells or abbreviates to three or four letters.
std::optional<int> find_name(std::span<const std::string_view> names, std::string_view word) {
  for (std::size_t i = 0; i < names.size(); ++i) {
    if (word.size() >= 3 && equals_ignoring_case(names[i].substr(0, word.size()), word) &&
        (word.size() == 3 || word.size() == names[i].size() || word == "sept" || word == "tues" ||
         word.starts_with("thur"))) {
      return static_cast<int>(i);
    }
  }
  return std::nullopt;
}

class MomentParser {
 public:
  MomentParser(std::string_view text, TypeId type, const Context& context)
      : text_(text), type_(type), context_(context) {}

  Moment parse() {
    if (text_.size() > kMaxInputBytes) {
      fail();
    }
    const std::string lower = to_lower(trim_spaces(text_));
    if (type_ != TypeId::kTime && (lower == "infinity" || lower == "-infinity")) {
      return {.infinite = lower[0] == '-' ? -1 : 1};
    }
    for (rest_ = lower; !rest_.empty();) {
      parse_token();
    }
    finish_date();
    finish_time();
    if (!(type_ == TypeId::kTime ? moment_.time : moment_.days)) {
      fail();
    }
    return moment_;
  }

 private:
  [[noreturn]] void fail() const {
    throw_invalid_datetime(
        type_ == TypeId::kTimestampTz ? "timestamp with time zone" : type_info(type_).name, text_);
  }
  [[noreturn]] void overflow(std::string hint = "") const {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"",
                   text_)
        .with_hint(std::move(hint));
  }

  template <typename T>
  void set_once(std::optional<T>& field, T value) const {
    if (field) {
      fail();
    }
    field = value;
  }

  int number(std::string_view digits) const {
    int value = 0;
    if (digits.empty()) {
      fail();
    }
    if (!parse_whole(digits, &value)) {
      overflow();
    }
    return value;
  }

  bool has_date() const { return moment_.days || numbers_.size() + (month_ ? 1 : 0) >= 3; }

  void parse_token() {
    const char first = rest_[0];
    const bool signed_number = first == '+' || (first == '-' && (has_date() || moment_.time));
    if (is_digit(first)) {
      parse_number();
    } else if (absl::ascii_isalpha(first)) {
      parse_word();
    } else if (signed_number) {
      parse_offset();
    } else if (is_space(first) || first == ',' ||
               (!has_date() && (month_ || !numbers_.empty()) &&
                (first == '-' || first == '/' || first == '.'))) {
      rest_.remove_prefix(1);
    } else {
      fail();
    }
  }

  void parse_number() {
    const std::string_view digits = take_digits(rest_);
    const bool time_expected = has_date() || (type_ == TypeId::kTime && digits.size() <= 6 &&
                                              numbers_.empty() && !rest_.starts_with('-'));
    if (take(rest_, ':')) {
      const int minute = number(take_digits(rest_));
      if (rest_.starts_with('.')) {
        set_clock(0, number(digits), minute);
      } else {
        set_clock(number(digits), minute, take(rest_, ':') ? number(take_digits(rest_)) : 0);
      }
    } else if (time_expected && (digits.size() == 6 || digits.size() == 4)) {
      set_clock(number(digits.substr(0, 2)), number(digits.substr(2, 2)),
                digits.size() == 6 ? number(digits.substr(4)) : 0);
    } else if (has_date()) {
      fail();
    } else if (numbers_.empty() && !month_ && (digits.size() == 8 || digits.size() == 6) &&
               !rest_.starts_with('-')) {
      const std::size_t year_digits = digits.size() - 4;
      numbers_ = {digits.substr(0, year_digits), digits.substr(year_digits, 2),
                  digits.substr(year_digits + 2)};
      year_first_ = true;
    } else {
      numbers_.push_back(digits);
    }
  }

  void set_clock(std::int64_t hour, std::int64_t minute, std::int64_t second) {
    const double fraction = take(rest_, '.') ? parse_fraction(take_digits(rest_)) : 0;
    if (hour > 24 || minute > 59 || second > 60) {
      overflow();
    }
    set_once<std::int64_t>(moment_.time, ((hour * 60 + minute) * 60 + second) * kMicrosPerSecond +
                                             std::llrint(fraction * kMicrosPerSecond));
  }

  void parse_offset() {
    const bool west = take_sign(rest_);
    take_while(rest_, is_space);
    const std::string_view digits = take_digits(rest_);
    int hours = number(digits);
    int minutes = 0;
    int seconds = 0;
    if (take(rest_, ':')) {
      minutes = number(take_digits(rest_));
      seconds = take(rest_, ':') ? number(take_digits(rest_)) : 0;
    } else if (digits.size() > 2) {
      minutes = hours % 100;
      hours /= 100;
    }
    if (hours > 15 || minutes > 59 || seconds > 59) {
      throw SqlError(sqlstate::kInvalidTimeZoneDisplacementValue,
                     "time zone displacement out of range: \"{}\"", text_);
    }
    if (moment_.zone) {
      fail();
    }
    set_once(moment_.offset, ((hours * 60 + minutes) * 60 + seconds) * (west ? -1 : 1));
  }

  void parse_word() {
    const std::string_view start = rest_;
    const std::string_view word = take_while(rest_, absl::ascii_isalpha);
    if (const auto month = find_name(kMonthNames, word)) {
      set_once(month_, *month + 1);
    } else if (word == "am" || word == "pm") {
      set_once(afternoon_, word == "pm");
    } else if (word == "bc" || word == "ad") {
      set_once(before_christ_, word == "bc");
    } else if (word == "t") {
      if (rest_.empty() || !is_digit(rest_[0])) {
        fail();
      }
    } else if (!find_name(kDayNames, word) && word != "at" && word != "on" &&
               !parse_relative(word)) {
      rest_ = start;
      parse_zone(take_while(rest_, [](char c) { return !is_space(c) && c != ','; }));
    }
  }

  bool parse_relative(std::string_view word) {
    const std::int64_t now = to_local(context_.transaction_start, context_.zone);
    if (word == "now") {
      set_once(moment_.days, day_of(now));
      set_once(moment_.time, time_of_day(now));
      set_once(moment_.offset, utc_offset(context_.transaction_start, context_.zone));
    } else if (word == "epoch") {
      set_once(moment_.days, days_from_civil({1970, 1, 1}));
      set_once(moment_.offset, 0);
    } else if (word == "today" || word == "tomorrow" || word == "yesterday") {
      set_once(moment_.days, day_of(now) + (word == "today" ? 0 : (word == "tomorrow" ? 1 : -1)));
    } else if (word == "allballs") {
      set_once<std::int64_t>(moment_.time, 0);
    } else {
      return false;
    }
    return true;
  }

  void parse_zone(std::string_view name) {
    const auto zone = find_zone(name);
    if (!zone && name.find('/') != std::string_view::npos) {
      throw SqlError(sqlstate::kInvalidParameterValue, "time zone \"{}\" not recognized", name);
    }
    if (!zone || moment_.offset) {
      fail();
    }
    set_once(moment_.zone, *zone);
  }

  void finish_date() {
    if (numbers_.empty() && !month_) {
      return;
    }
    if (numbers_.size() + (month_ ? 1 : 0) != 3) {
      fail();
    }
    if (!year_first_ && numbers_[0].size() <= 2) {
      std::rotate(numbers_.begin(), numbers_.end() - 1, numbers_.end());
    }
    CivilDate date{number(numbers_[0]), month_ ? *month_ : number(numbers_[1]),
                   number(numbers_.back())};
    if (numbers_[0].size() <= 2 && before_christ_ != true) {
      date.year += date.year < 70 ? 2000 : 1900;
    } else if (date.year == 0) {
      overflow();
    }
    date.year = before_christ_ == true ? 1 - date.year : date.year;
    if (!is_real_date(date)) {
      const bool swapped = date.month < 1 || date.month > 12 || date.day < 1 || date.day > 31;
      overflow(swapped ? "Perhaps you need a different \"datestyle\" setting." : "");
    }
    set_once(moment_.days, days_from_civil(date));
  }

  void finish_time() {
    if (afternoon_ && moment_.time) {
      if (*moment_.time >= 13 * kMicrosPerHour) {
        overflow();
      }
      moment_.time =
          *moment_.time % (12 * kMicrosPerHour) + (*afternoon_ ? 12 * kMicrosPerHour : 0);
    }
    if (moment_.time > kMicrosPerDay) {
      overflow();
    }
  }

  std::string_view text_;
  TypeId type_;
  const Context& context_;
  std::string_view rest_;
  Moment moment_;
  absl::InlinedVector<std::string_view, 3> numbers_;  // The parts of the date, as written.
  bool year_first_ = false;
  std::optional<int> month_;  // If it was a word.
  std::optional<bool> afternoon_;
  std::optional<bool> before_christ_;
};

Moment parse_moment(std::string_view text, TypeId type, const Context& context) {
  const auto iso = parse_iso(text);
  return iso ? *iso : MomentParser(text, type, context).parse();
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
