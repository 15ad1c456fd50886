// Reads intervals: "1 day 2 hours ago", "1-2 3 04:05:06" and ISO 8601's "P1DT2H".

#include <cmath>
#include <vector>

#include "types/datetime/interval.h"
#include "types/datetime/text.h"

namespace baton::types {
namespace {

struct Quantity {
  std::int64_t whole = 0;
  double fraction = 0;  // With the sign of the whole number.
};

class IntervalParser {
 public:
  IntervalParser(std::string_view text, std::int32_t typmod)
      : text_(text), lower_(to_lower(trim_spaces(text))), fields_(typmod >> 16) {}

  Interval parse() {
    rest_ = lower_;
    if (take(rest_, 'p')) {
      parse_iso();
    } else {
      parse_words();
    }
    if (seen_units_ == 0) {
      fail();
    }
    if (__int128_t{static_cast<std::int32_t>(months_)} != months_ ||
        __int128_t{static_cast<std::int32_t>(days_)} != days_ ||
        __int128_t{static_cast<std::int64_t>(micros_)} != micros_) {
      overflow();
    }
    const Interval result = Interval::checked(months_, days_, micros_);
    return ago_ ? -result : result;
  }

 private:
  [[noreturn]] void fail() const { throw_invalid_datetime("interval", text_); }
  [[noreturn]] void overflow() const {
    throw SqlError(sqlstate::kIntervalFieldOverflow, "interval field value out of range: \"{}\"",
                   text_);
  }

  void skip_blanks() {
    take_while(rest_, [](char c) { return is_space(c) || c == ',' || c == '@'; });
  }

  Quantity take_quantity(bool negative) {
    const std::string_view whole = take_digits(rest_);
    const std::string_view fraction = take(rest_, '.') ? take_digits(rest_) : "";
    Quantity quantity;
    if (whole.empty() && fraction.empty()) {
      fail();
    }
    if (!whole.empty() && !parse_whole(whole, &quantity.whole)) {
      overflow();
    }
    quantity.fraction = parse_fraction(fraction);
    return negative ? Quantity{-quantity.whole, -quantity.fraction} : quantity;
  }

  void add(Quantity quantity, TimeUnit unit) {
    const unsigned bit = 1U << static_cast<int>(unit);
    if ((seen_units_ & bit) != 0 || unit == TimeUnit::kQuarter) {
      fail();
    }
    seen_units_ |= bit;
    const Interval length = length_of(unit);
    months_ += __int128_t{quantity.whole} * length.months;
    days_ += __int128_t{quantity.whole} * length.days;
    micros_ += __int128_t{quantity.whole} * length.micros;
    if (unit > TimeUnit::kMonth) {
      months_ += std::llrint(quantity.fraction * length.months);
      return;
    }
    const double days = quantity.fraction * (length.months * 30 + length.days);
    days_ += static_cast<std::int64_t>(days);
    micros_ += std::llrint((days - std::trunc(days)) * kMicrosPerDay +
                           quantity.fraction * static_cast<double>(length.micros));
  }

  // The rest of "1:02:03.4", after its first number and colon.
  void parse_clock(Quantity first, bool negative) {
    std::vector<Quantity> parts = {first, take_quantity(negative)};
    if (take(rest_, ':')) {
      parts.push_back(take_quantity(negative));
    } else if (parts[1].fraction != 0 ||
               fields_ == (interval_field::kMinute | interval_field::kSecond)) {
      parts.insert(parts.begin(), Quantity{});
    } else {
      parts.emplace_back();
    }
    if (parts[0].fraction != 0 || parts[1].fraction != 0) {
      fail();
    }
    if (std::abs(parts[1].whole) > 59 || std::abs(parts[2].whole) > 60) {
      overflow();
    }
    add(parts[0], TimeUnit::kHour);
    add(parts[1], TimeUnit::kMinute);
    add(parts[2], TimeUnit::kSecond);
  }

  // A number without a unit counts days before a clock, and otherwise the type's last field.
  TimeUnit implied_unit() const {
    using namespace interval_field;
    if (rest_.find(':') != std::string_view::npos) {
      return TimeUnit::kDay;
    }
    if (!rest_.empty()) {
      return fields_ == (kDay | kHour) ? TimeUnit::kDay : (fail(), TimeUnit::kDay);
    }
    constexpr std::pair<std::int32_t, TimeUnit> kLastFields[] = {{kSecond, TimeUnit::kSecond},
                                                                 {kMinute, TimeUnit::kMinute},
                                                                 {kHour, TimeUnit::kHour},
                                                                 {kDay, TimeUnit::kDay},
                                                                 {kMonth, TimeUnit::kMonth}};
    for (const auto& [field, unit] : kLastFields) {
      if ((fields_ & field) != 0) {
        return unit;
      }
    }
    return TimeUnit::kYear;
  }

  void parse_part() {
    const bool negative = take_sign(rest_);
    skip_blanks();
    const Quantity quantity = take_quantity(negative);
    if (take(rest_, ':')) {
      parse_clock(quantity, negative);
    } else if (take(rest_, '-')) {
      const Quantity months = take_quantity(negative);
      if (rest_.starts_with('-')) {
        fail();
      }
      if (std::abs(months.whole) > 11) {
        overflow();
      }
      add(quantity, TimeUnit::kYear);
      add(months, TimeUnit::kMonth);
    } else {
      skip_blanks();
      const std::string_view word = take_while(rest_, absl::ascii_isalpha);
      const auto unit = word.empty() ? implied_unit() : find_time_unit(word);
      add(quantity, unit ? *unit : (fail(), TimeUnit::kDay));
    }
  }

  void parse_words() {
    for (skip_blanks(); !rest_.empty(); skip_blanks()) {
      if (rest_ == "ago") {
        ago_ = true;
        return;
      }
      parse_part();
    }
  }

  void parse_iso() {
    for (bool in_time = false; !rest_.empty();) {
      in_time = take(rest_, 't') || in_time;
      const Quantity quantity = take_quantity(take_sign(rest_));
      const std::string_view letter = rest_.substr(0, 1);
      rest_.remove_prefix(letter.size());
      const auto unit = letter == "m" && !in_time ? TimeUnit::kMonth : find_time_unit(letter);
      if (!unit || in_time != (*unit < TimeUnit::kDay) || *unit > TimeUnit::kYear) {
        fail();
      }
      add(quantity, *unit);
    }
  }

  std::string_view text_;
  std::string lower_;
  std::int32_t fields_;
  std::string_view rest_;
  unsigned seen_units_ = 0;
  bool ago_ = false;
  __int128_t months_ = 0;
  __int128_t days_ = 0;
  __int128_t micros_ = 0;
};

}  // namespace

Interval parse_interval(std::string_view text, std::int32_t typmod) {
  return apply_interval_typmod(IntervalParser(text, typmod).parse(), typmod);
}

}  // namespace baton::types
