// Reads intervals: "1 day 2 hours ago", "1-2 3 04:05:06" and ISO 8601's "P1DT2H".

#include <cmath>
#include <ranges>

#include "types/datetime/fields.h"
#include "types/datetime/interval.h"
#include "types/datetime/text.h"

namespace baton::types {
namespace {

struct Quantity {
  std::int64_t whole = 0;
  double fraction = 0;  // With the sign of the whole number.
};

// Longer names of units are told apart by this many letters.
constexpr std::size_t kUnitLetters = 10;

constexpr unsigned bit_of(TimeUnit unit) { return 1U << static_cast<int>(unit); }
constexpr unsigned kSecondsBits =
    bit_of(TimeUnit::kMicrosecond) | bit_of(TimeUnit::kMillisecond) | bit_of(TimeUnit::kSecond);

std::optional<TimeUnit> find_unit(std::string_view word) {
  for (const std::string_view name : {"microsecond", "millisecond"}) {
    word = word.starts_with(name.substr(0, kUnitLetters)) ? name : word;
  }
  return find_time_unit(word.starts_with("millennium") ? "millennium" : word);
}

class IntervalParser {
 public:
  IntervalParser(std::string_view text, std::int32_t typmod) : text_(text), fields_(typmod >> 16) {}

  Interval parse() {
    if (text_.starts_with('P') && text_.size() > 1) {
      parse_iso(text_.substr(1));
    } else {
      parse_words(to_lower(text_));
    }
    const Interval result = Interval::checked(years_ * 12 + months_, days_, micros_);
    return ago_ ? -result : result;
  }

 private:
  void require(bool well_formed) const {
    if (!well_formed) {
      throw_invalid_datetime("interval", text_);
    }
  }
  void require_in_range(bool fits) const {
    if (!fits) {
      throw SqlError(sqlstate::kIntervalFieldOverflow, "interval field value out of range: \"{}\"",
                     text_);
    }
  }

  void add(Quantity quantity, TimeUnit unit) {
    const Interval length = length_of(unit);
    const __int128_t whole = quantity.whole;
    if (unit > TimeUnit::kMonth) {
      years_ += whole * (length.months / 12);
      months_ += std::llrint(quantity.fraction * length.months);
    } else {
      const double days = quantity.fraction * (length.months * 30 + length.days);
      const double micros = (days - std::trunc(days)) * kMicrosPerDay +
                            quantity.fraction * static_cast<double>(length.micros);
      months_ += whole * length.months;
      days_ += whole * length.days + static_cast<std::int64_t>(days);
      // Exactly half a microsecond is dropped.
      micros_ += whole * length.micros + static_cast<std::int64_t>(std::copysign(
                                             std::ceil(std::fabs(micros) - 0.5), micros));
    }
    for (const __int128_t part : {years_, months_, days_}) {
      require_in_range(part == static_cast<std::int32_t>(part));
    }
    require_in_range(micros_ == static_cast<std::int64_t>(micros_));
  }

  void claim(unsigned units) {
    require((seen_units_ & units) == 0);
    seen_units_ |= units;
  }

  // No digits count as zero.
  std::int64_t take_whole(std::string_view& text) const {
    const std::string_view digits = take_digits(text);
    std::int64_t value = 0;
    require_in_range(digits.empty() || parse_whole(digits, &value));
    return value;
  }

  void read_clock(std::string_view text, bool negative) {
    std::array<std::int64_t, 3> parts = {take_whole(text)};
    std::size_t count = 1;
    for (; count < parts.size() && take(text, ':'); ++count) {
      parts[count] = take_whole(text);
    }
    const bool has_fraction = take(text, '.');
    const double fraction = parse_fraction(take_digits(text));
    require(text.empty() && count > 1);
    if (count == 2 &&
        (has_fraction || fields_ == (interval_field::kMinute | interval_field::kSecond))) {
      parts = {0, parts[0], parts[1]};
    }
    require_in_range(parts[1] <= 59 && parts[2] <= 60);
    const __int128_t micros =
        ((__int128_t{parts[0]} * 60 + parts[1]) * 60 + parts[2]) * kMicrosPerSecond +
        std::llrint(fraction * kMicrosPerSecond);
    require_in_range(negative ? -micros >= INT64_MIN : micros <= INT64_MAX);
    add({static_cast<std::int64_t>(negative ? -micros : micros)}, TimeUnit::kMicrosecond);
    claim(kSecondsBits | bit_of(TimeUnit::kMinute) | bit_of(TimeUnit::kHour));
    unit_ = TimeUnit::kDay;
  }

  // What a last number without a unit counts.
  TimeUnit last_field() const {
    using namespace interval_field;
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

  void read_number(std::string_view text, bool negative) {
    Quantity quantity{take_whole(text)};
    if (take(text, '-')) {
      const std::int64_t months = take_whole(text);
      require_in_range(months < 12 && quantity.whole <= INT32_MAX);
      quantity.whole = quantity.whole * 12 + months;
      unit_ = TimeUnit::kMonth;
    } else if (take(text, '.')) {
      quantity.fraction = parse_fraction(take_digits(text));
    }
    require(text.empty() && unit_ && unit_ != TimeUnit::kQuarter);
    add(negative ? Quantity{-quantity.whole, -quantity.fraction} : quantity, *unit_);
    claim(unit_ == TimeUnit::kSecond && quantity.fraction != 0 ? kSecondsBits : bit_of(*unit_));
    unit_ = unit_ == TimeUnit::kHour ? TimeUnit::kDay : unit_;
  }

  // From the right, so that each number's unit is known when it comes.
  void parse_words(std::string_view lower) {
    const std::optional<DateFields> fields = split_date_fields(lower);
    require(fields.has_value());
    unit_ = last_field();
    for (auto [kind, text] : std::views::reverse(*fields)) {
      if (kind == DateField::Kind::kWord) {
        unit_ = find_unit(text);
        require(unit_ || text == "ago");
        ago_ |= !unit_;
        continue;
      }
      const bool negative = take_sign(text);
      take_while(text, is_space);
      if (text.find(':') != std::string_view::npos) {
        read_clock(text, negative);
      } else {
        read_number(text, negative);
      }
    }
    require(seen_units_ != 0);
  }

  Quantity take_iso_number(std::string_view& text) const {
    double value = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    require(error == std::errc{} && !absl::ascii_isalpha(text[0]));
    require_in_range(std::fabs(value) <= 1e15);
    text.remove_prefix(end - text.data());
    return {static_cast<std::int64_t>(value), value - std::trunc(value)};
  }

  // The date or the time of "P0001-02-03T04:05:06" or "P00010203T040506".
  void parse_iso_positions(std::string_view text, std::span<const TimeUnit, 3> units) {
    const bool is_date = units[0] == TimeUnit::kYear;
    std::string_view digits = text.substr(text.starts_with('-') ? 1 : 0);
    const bool packed = take_digits(digits).size() == (is_date ? 8 : 6);
    const Quantity first = take_iso_number(text);
    if (packed && text.empty()) {
      add({first.whole / 10'000}, units[0]);
      add({first.whole / 100 % 100}, units[1]);
      add({first.whole % 100, first.fraction}, units[2]);
      return;
    }
    add(first, units[0]);
    for (std::size_t i = 1; !text.empty(); ++i) {
      require(i < units.size() && take(text, is_date ? '-' : ':'));
      add(take_iso_number(text), units[i]);
    }
  }

  void parse_iso_part(std::string_view text, bool is_date) {
    using enum TimeUnit;
    const std::string_view letters = is_date ? "YMDW" : "HMS";
    const std::array units = is_date ? std::array{kYear, kMonth, kDay, kWeek}
                                     : std::array{kHour, kMinute, kSecond, kSecond};
    if (!text.empty() && text.find_first_of(letters) == std::string_view::npos) {
      parse_iso_positions(text, std::span(units).first<3>());
      return;
    }
    while (!text.empty()) {
      const Quantity quantity = take_iso_number(text);
      const std::size_t unit = text.empty() ? std::string_view::npos : letters.find(text[0]);
      require(unit != std::string_view::npos);
      add(quantity, units[unit]);
      text.remove_prefix(1);
    }
  }

  void parse_iso(std::string_view text) {
    for (bool is_date = true; !text.empty(); is_date = false) {
      const std::string_view part = take_while(text, [](char c) { return c != 'T'; });
      parse_iso_part(part, is_date);
      require(is_date || text.empty() || part.empty() || absl::ascii_isalpha(part.back()));
      take(text, 'T');
    }
  }

  std::string_view text_;
  std::int32_t fields_;
  std::optional<TimeUnit> unit_;  // Of the next number to the left.
  unsigned seen_units_ = 0;
  bool ago_ = false;
  __int128_t years_ = 0;
  __int128_t months_ = 0;
  __int128_t days_ = 0;
  __int128_t micros_ = 0;
};

}  // namespace

Interval parse_interval(std::string_view text, std::int32_t typmod) {
  return apply_interval_typmod(IntervalParser(text, typmod).parse(), typmod);
}

}  // namespace baton::types
