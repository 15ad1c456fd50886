// Gives each field its meaning, which depends on the parts that have been seen before it. No part
// may be given twice.
#include "types/datetime/moment.h"

#include <cmath>

#include "types/datetime/calendar.h"
#include "types/datetime/fields.h"
#include "types/datetime/text.h"

namespace baton::types {
namespace {

using Kind = DateField::Kind;

constexpr std::size_t kMaxInputBytes = 256;
constexpr int kManyHours = 1000;  // Out of range, with no risk of overflow.
constexpr std::int64_t kJulianDayOf2000 = 2'451'545;

enum Part : unsigned {
  kYear = 1 << 0,
  kMonth = 1 << 1,
  kDay = 1 << 2,
  kTime = 1 << 3,
  kZone = 1 << 4,
  kWeekday = 1 << 5,
  kHalfOfDay = 1 << 6,
  kEra = 1 << 7,
  kSpecial = 1 << 8,
  kDate = kYear | kMonth | kDay,
};

// PostgreSQL takes nearly any word with a number for a POSIX time zone, such as "p1m". If it would,
// this says whether that zone has daylight saving time.
std::optional<bool> read_as_loose_zone(std::string_view text) {
  const auto take_name = [&] {
    return !take_while(text, [](char c) { return !is_digit(c) && c != '+' && c != '-'; }).empty();
  };
  const auto take_offset = [&] {
    take_sign(text);
    for (const int most : {167, 59, 60}) {
      if (int count = 0; !parse_whole(take_digits(text), &count) || count > most) {
        return false;
      }
      if (most == 60 || !take(text, ':')) {
        break;
      }
    }
    return true;
  };
  if (!take_name() || !take_offset()) {
    return std::nullopt;
  }
  const bool has_changes = take_name();
  const bool is_whole = text.empty() || (has_changes && take_offset() && text.empty());
  return is_whole ? std::optional(has_changes) : std::nullopt;
}

SqlError unknown_zone(std::string_view name) {
  return {sqlstate::kInvalidParameterValue, "time zone \"{}\" not recognized", name};
}

class MomentReader {
 public:
  MomentReader(std::string_view text, TypeId type, const Context& context)
      : text_(text), type_(type), context_(context) {}

  Moment read() {
    const std::string lower = to_lower(text_.substr(0, kMaxInputBytes + 1));
    std::optional<DateFields> fields = split_date_fields(lower);
    require(fields && lower.size() <= kMaxInputBytes);
    fields_ = *std::move(fields);
    for (; at_ < fields_.size(); ++at_) {
      read_field(fields_[at_]);
    }
    finish_date();
    finish_time();
    const bool has_enough = has(kDate) || (only_time() && (seen_ & kDate) == 0 && !needs_date_);
    require(special_ || (has_enough && (has(kTime) || !only_time())));
    if (!loose_zone_.empty()) {
      throw unknown_zone(loose_zone_);
    }
    return special_.value_or(moment_);
  }

 private:
  void require(bool well_formed) const {
    if (!well_formed) {
      throw_invalid_datetime(
          type_ == TypeId::kTimestampTz ? "timestamp with time zone" : type_info(type_).name,
          text_);
    }
  }
  void require_in_range(bool in_range, std::string_view hint = "") const {
    if (!in_range) {
      throw SqlError(sqlstate::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"",
                     text_)
          .with_hint(std::string(hint));
    }
  }

  bool only_time() const { return type_ == TypeId::kTime; }
  bool has(unsigned parts) const { return (seen_ & parts) == parts; }
  void add(unsigned parts) {
    require((seen_ & parts) == 0);
    seen_ |= parts;
  }

  // Zero if there are no digits.
  int take_number(std::string_view& text) const {
    const std::string_view digits = take_digits(text);
    int value = 0;
    require_in_range(digits.empty() || parse_whole(digits, &value));
    return value;
  }
  int number(std::string_view digits) const { return take_number(digits); }

  // What is left of a field after its whole seconds or days.
  double fraction(std::string_view rest) const {
    if (rest.empty()) {
      return 0;
    }
    require(take(rest, '.'));
    const double value = parse_fraction(take_digits(rest));
    require(rest.empty());
    return value;
  }
  void read_micros(std::string_view rest) {
    micros_ = std::llrint(fraction(rest) * kMicrosPerSecond);
  }

  void read_field(const DateField& field) {
    switch (field.kind) {
      case Kind::kNumber:
        return read_number(field.text);
      case Kind::kClock:
        return read_clock(field.text);
      case Kind::kJoined:
        return read_joined(field.text);
      case Kind::kOffset:
        return read_offset(field.text);
      case Kind::kWord:
        return read_word(field.text);
    }
  }

  // A time may start with a date, if something else in it is clearly the time or a zone.
  bool time_starts_with_date() const {
    return at_ == 0 && fields_.size() >= 2 &&
           (fields_.back().kind == Kind::kJoined || fields_[1].kind == Kind::kClock);
  }

  void read_joined(std::string_view text) {
    if (only_time() ? time_starts_with_date() : !has(kMonth | kDay)) {
      read_date(text);
    } else if (is_digit(text.front())) {
      read_packed_time_and_offset(text);
    } else if (!read_zone(text)) {
      const std::optional<bool> has_changes = read_as_loose_zone(text);
      if (!has_changes) {
        throw unknown_zone(text);
      }
      add(kZone);
      needs_date_ = *has_changes;
      loose_zone_ = text;
    }
  }

  // One character after each run of digits or letters is its separator, whatever it is.
  void read_date(std::string_view text) {
    absl::InlinedVector<std::string_view, 3> numbers;
    bool names_month = false;
    while (!text.empty()) {
      take_while(text, [](char c) { return !absl::ascii_isalnum(c); });
      require(!text.empty());
      if (is_digit(text.front())) {
        numbers.push_back(take_digits(text));
      } else {
        const std::optional<int> month = find_month(take_while(text, absl::ascii_isalpha));
        require(month.has_value());
        add(kMonth);
        date_.month = *month + 1;
        names_month = true;
      }
      text.remove_prefix(text.empty() ? 0 : 1);
    }
    for (const std::string_view digits : numbers) {
      read_date_part(digits, names_month);
    }
    require((seen_ & ~kZone) == kDate);
  }

  void set_year(std::string_view digits) {
    add(kYear);
    date_.year = number(digits);
    short_year_ = digits.size() <= 2;
  }

  void read_date_part(std::string_view digits, bool names_month) {
    const int value = number(digits);
    const unsigned known = seen_ & kDate;
    const DateStyle::Order order = context_.date_style.order;
    const bool may_be_year = digits.size() >= 3 || order == DateStyle::Order::kYearFirst;
    if (known == kDate) {
      read_packed_time(digits);
    } else if (known == kYear && digits.size() == 3 && value >= 1 && value <= 366) {
      add(kMonth | kDay);
      day_of_year_ = value;
    } else if (known == (kMonth | kDay) ||
               (may_be_year && (known == 0 || (known == kMonth && names_month)))) {
      set_year(digits);
    } else if (known == (kYear | kMonth) && names_month && short_year_ && digits.size() >= 3) {
      add(kDay);  // In "08-Jan-1999", the day was first taken for the year.
      date_.day = static_cast<int>(std::exchange(date_.year, value));
      short_year_ = false;
    } else if (!has(kMonth) && (known != 0 || order != DateStyle::Order::kDayFirst)) {
      add(kMonth);
      date_.month = value;
    } else {
      add(kDay);
      date_.day = value;
    }
  }

  void read_number(std::string_view text) {
    const std::size_t point = text.find('.');
    const bool has_point = point != std::string_view::npos;
    const bool may_be_date =
        only_time() ? at_ == 0 && fields_.back().kind == Kind::kJoined : (seen_ & kDate) == 0;
    if (has_point && may_be_date) {
      read_date(text);
    } else if (only_time() || (has_point && point > 2)) {
      read_packed_time(text);
    } else if (!has_point && text.size() >= 6 && !has(kDate) &&
               ((seen_ & kDate) == 0 || !has(kTime))) {
      read_packed_date(text);
    } else {
      require(!has_point);
      read_date_part(text, names_month_);
    }
  }

  void read_packed_date(std::string_view digits) {
    set_year(digits.substr(0, digits.size() - 4));
    add(kMonth | kDay);
    date_.month = number(digits.substr(digits.size() - 4, 2));
    date_.day = number(digits.substr(digits.size() - 2));
  }

  // "0405" or "040506", maybe with a fraction.
  void read_packed_time(std::string_view text) {
    const std::string_view digits = take_digits(text);
    require(digits.size() == 4 || digits.size() == 6);
    add(kTime);
    read_micros(text);
    hour_ = number(digits.substr(0, 2));
    minute_ = number(digits.substr(2, 2));
    second_ = number(digits.substr(4));
  }

  void read_packed_time_and_offset(std::string_view text) {
    const std::size_t minus = text.find('-');
    require(minus != std::string_view::npos && !has(kTime));
    read_offset(text.substr(minus));
    read_packed_time(text.substr(0, minus));
  }

  void read_clock(std::string_view text) {
    hour_ = std::min(take_number(text), kManyHours);
    take(text, ':');
    minute_ = take_number(text);
    second_ = 0;
    if (text.starts_with('.')) {
      second_ = std::exchange(minute_, std::exchange(hour_, 0));
    } else if (take(text, ':')) {
      second_ = take_number(text);
    }
    read_micros(text);
    require_in_range(minute_ <= 59 && second_ <= 60 && (only_time() || clock() <= kMicrosPerDay));
    add(kTime);
  }

  void read_offset(std::string_view text) {
    moment_.offset = parse_utc_offset(text, text_);
    require(moment_.offset.has_value());
    add(kZone);
  }

  bool read_zone(std::string_view name) {
    moment_.zone = find_zone(name);
    if (moment_.zone) {
      add(kZone);
      needs_date_ = moment_.zone->has_changes();
    }
    return moment_.zone.has_value();
  }

  void read_word(std::string_view word) {
    if (const std::optional<int> month = find_month(word); month && !only_time()) {
      read_month(*month + 1);
    } else if (is_weekday(word) && !only_time()) {
      add(kWeekday);
    } else if (word == "am" || word == "pm") {
      add(kHalfOfDay);
      afternoon_ = word == "pm";
    } else if (word == "bc" || word == "ad") {
      add(kEra);
      before_christ_ = word == "bc";
    } else if (word == "t") {
      read_iso_time();
    } else if (word == "j" || word == "jd" || word == "julian") {
      read_julian_day();
    } else {
      require(word == "at" || word == "on" || read_special(word) || read_zone(word));
    }
  }

  // In "5 May", the number was first taken for the month.
  void read_month(int month) {
    const bool was_day =
        has(kMonth) && !names_month_ && !has(kDay) && date_.month >= 1 && date_.month <= 31;
    add(was_day ? kDay : kMonth);
    date_.day = was_day ? date_.month : date_.day;
    date_.month = month;
    names_month_ = true;
  }

  const DateField& take_next_field() {
    require(++at_ < fields_.size());
    return fields_[at_];
  }

  void read_iso_time() {
    require(only_time() || has(kDate));
    const DateField& field = take_next_field();
    if (field.kind == Kind::kClock) {
      read_clock(field.text);
    } else if (field.kind == Kind::kJoined) {
      read_packed_time_and_offset(field.text);
    } else {
      require(field.kind == Kind::kNumber);
      number(field.text);
      read_packed_time(field.text);
    }
  }

  void read_julian_day() {
    const DateField& field = take_next_field();
    std::string_view text = field.text;
    require(is_digit(text.front()) && field.kind != Kind::kClock);
    set_days(take_number(text) - kJulianDayOf2000);
    if (text.starts_with('-')) {
      read_offset(text);
    } else if (!text.empty()) {
      require(text != ".");
      set_time(static_cast<std::int64_t>(fraction(text) * kMicrosPerDay));
    }
  }

  void set_days(std::int64_t days) {
    add(kDate);
    moment_.days = days;
  }

  void set_time(std::int64_t micros) {
    add(kTime);
    hour_ = micros / kMicrosPerHour;
    micros_ = micros % kMicrosPerHour;
  }

  bool read_special(std::string_view word) {
    const std::int64_t now = to_local(context_.transaction_start, context_.zone);
    if (word == "allballs") {
      set_time(0);
      add(kZone);
      moment_.offset = 0;
    } else if (only_time()) {
      if (word == "now") {
        set_time(time_of_day(now));
      }
      return word == "now";
    } else if (word == "now") {
      set_days(day_of(now));
      set_time(time_of_day(now));
      add(kZone);
      moment_.offset = utc_offset(context_.transaction_start, context_.zone);
    } else if (word == "today" || word == "tomorrow" || word == "yesterday") {
      set_days(day_of(now) + (word == "today" ? 0 : (word == "tomorrow" ? 1 : -1)));
    } else if (word == "epoch") {
      add(kSpecial);
      special_ = {.days = days_from_civil({1970, 1, 1}), .offset = 0};
    } else if (word == "infinity" || word == "-infinity") {
      add(kSpecial);
      special_ = {.infinite = word.front() == '-' ? -1 : 1};
    } else {
      return false;
    }
    return true;
  }

  void finish_date() {
    constexpr std::string_view kOrderHint = "Perhaps you need a different \"datestyle\" setting.";
    if (moment_.days) {
      return;
    }
    if (has(kYear) && short_year_ && !before_christ_) {
      date_.year += date_.year < 70 ? 2000 : 1900;
    } else if (has(kYear)) {
      require_in_range(date_.year > 0);
      date_.year = before_christ_ ? 1 - date_.year : date_.year;
    }
    if (day_of_year_ != 0) {
      moment_.days = days_from_civil({date_.year, 1, 1}) + day_of_year_ - 1;
      return;
    }
    require_in_range(!has(kMonth) || (date_.month >= 1 && date_.month <= 12), kOrderHint);
    require_in_range(!has(kDay) || (date_.day >= 1 && date_.day <= 31), kOrderHint);
    if (has(kDate)) {
      require_in_range(is_real_date(date_));
      moment_.days = days_from_civil(date_);
    }
  }

  std::int64_t clock() const {
    return ((hour_ * 60 + minute_) * 60 + second_) * kMicrosPerSecond + micros_;
  }

  void finish_time() {
    if (has(kHalfOfDay)) {
      require_in_range(hour_ <= 12);
      hour_ = hour_ % 12 + (afternoon_ ? 12 : 0);
    }
    require_in_range(!only_time() || (minute_ <= 59 && second_ <= 60 && clock() <= kMicrosPerDay));
    moment_.time = clock();
  }

  std::string_view text_;
  TypeId type_;
  const Context& context_;
  DateFields fields_;
  std::size_t at_ = 0;

  unsigned seen_ = 0;
  Moment moment_;
  std::optional<Moment> special_;  // Stands for the whole text.
  std::string_view loose_zone_;    // It is refused last, so that any other error is PostgreSQL's.
  CivilDate date_{};
  int day_of_year_ = 0;
  std::int64_t hour_ = 0;
  std::int64_t minute_ = 0;
  std::int64_t second_ = 0;
  std::int64_t micros_ = 0;
  bool short_year_ = false;
  bool names_month_ = false;
  bool afternoon_ = false;
  bool before_christ_ = false;
  bool needs_date_ = false;  // The zone's offset has changed over time.
};

}  // namespace

std::optional<int> parse_utc_offset(std::string_view text, std::string_view whole) {
  const bool west = take_sign(text);
  take_while(text, is_space);
  const auto take_part = [&] {
    const bool negative = take(text, '-');
    const std::string_view digits = take_digits(text);
    int value = 0;
    const bool fits = digits.empty() || parse_whole(digits, &value);
    return fits && (!negative || value == 0) ? value : std::numeric_limits<int>::max();
  };
  const bool is_packed = text.size() > 2 && std::ranges::all_of(text, is_digit);
  int hours = take_part();
  const int minutes = is_packed         ? std::exchange(hours, hours / 100) % 100
                      : take(text, ':') ? take_part()
                                        : 0;
  const int seconds = take(text, ':') ? take_part() : 0;
  if (hours > 15 || minutes > 59 || seconds > 59) {
    throw SqlError(sqlstate::kInvalidTimeZoneDisplacementValue,
                   "time zone displacement out of range: \"{}\"", whole);
  }
  return text.empty() ? std::optional(((hours * 60 + minutes) * 60 + seconds) * (west ? -1 : 1))
                      : std::nullopt;
}

Moment read_moment(std::string_view text, TypeId type, const Context& context) {
  return MomentReader(text, type, context).read();
}

}  // namespace baton::types
