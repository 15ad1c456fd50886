// to_char(), to_date() and to_timestamp() for dates and times.
#include <algorithm>

#include "types/datetime/interval.h"
#include "types/datetime/pattern.h"
#include "types/functions/builtins.h"

namespace baton::types {
namespace {

using enum TypeId;

using Token = PatternToken;

// What is being printed. An interval has no day number, and so no weeks or names.
struct Subject {
  CivilDate date;
  ClockTime clock;
  std::optional<Int> day_number;
  int offset = 0;
  Text zone;

  Int days() const {
    if (!day_number) {
      throw SqlError(sqlstate::kInvalidDatetimeFormat,
                     "invalid format specification for an interval value");
    }
    return *day_number;
  }
  Int shown(Int year) const { return day_number && year <= 0 ? 1 - year : year; }
  Int day_of_year() const {
    return day_number ? days() - days_from_civil({date.year, 1, 1}) + 1
                      : (date.year * 12 + date.month) * 30 + date.day;
  }
  Int century() const {
    return (date.year + (!day_number ? 0 : (date.year > 0 ? 99 : -100))) / 100;
  }
  Int iso_weekday() const { return (weekday(days()) + 6) % 7 + 1; }
};

struct NumberField {
  Text keyword;
  int width;
  Int (*value)(const Subject&);
};

constexpr NumberField kNumberFields[] = {
    {"YYYY", 4, [](const Subject& s) { return s.shown(s.date.year); }},
    {"MM", 2, [](const Subject& s) -> Int { return s.date.month; }},
    {"DD", 2, [](const Subject& s) -> Int { return s.date.day; }},
    {"HH24", 2, [](const Subject& s) { return s.clock.hour; }},
    {"MI", 2, [](const Subject& s) { return s.clock.minute; }},
    {"SS", 2, [](const Subject& s) { return s.clock.second; }},
    {"HH12", 2, [](const Subject& s) { return s.clock.hour % 12 == 0 ? 12 : s.clock.hour % 12; }},
    {"MS", 3, [](const Subject& s) { return s.clock.micros / 1000; }},
    {"US", 6, [](const Subject& s) { return s.clock.micros; }},
    {"SSSS", 1,
     [](const Subject& s) { return (s.clock.hour * 60 + s.clock.minute) * 60 + s.clock.second; }},
    {"YYY", 3, [](const Subject& s) { return s.shown(s.date.year) % 1000; }},
    {"YY", 2, [](const Subject& s) { return s.shown(s.date.year) % 100; }},
    {"Y", 1, [](const Subject& s) { return s.shown(s.date.year) % 10; }},
    {"IYYY", 4, [](const Subject& s) { return s.shown(iso_week(s.days()).year); }},
    {"IYY", 3, [](const Subject& s) { return s.shown(iso_week(s.days()).year) % 1000; }},
    {"IY", 2, [](const Subject& s) { return s.shown(iso_week(s.days()).year) % 100; }},
    {"I", 1, [](const Subject& s) { return s.shown(iso_week(s.days()).year) % 10; }},
    {"IW", 2, [](const Subject& s) -> Int { return iso_week(s.days()).week; }},
    {"ID", 1, [](const Subject& s) { return s.iso_weekday(); }},
    {"IDDD", 3,
     [](const Subject& s) { return (iso_week(s.days()).week - 1) * 7 + s.iso_weekday(); }},
    {"DDD", 3, [](const Subject& s) { return s.day_of_year(); }},
    {"D", 1, [](const Subject& s) -> Int { return weekday(s.days()) + 1; }},
    {"WW", 2, [](const Subject& s) { return (s.day_of_year() - 1) / 7 + 1; }},
    {"W", 1, [](const Subject& s) -> Int { return (s.date.day - 1) / 7 + 1; }},
    {"Q", 1, [](const Subject& s) -> Int { return (s.date.month - 1) / 3 + 1; }},
    {"CC", 2, [](const Subject& s) { return s.century(); }},
    {"J", 1, [](const Subject& s) { return s.days() + kJulianDayAtEpoch; }},
};

const NumberField* find_number_field(Text keyword) {
  const auto* found = std::ranges::find(kNumberFields, keyword, &NumberField::keyword);
  return found == std::end(kNumberFields) ? nullptr : found;
}

// In the case of the keyword as it was written.
std::string in_case(Text word, Text written) {
  return absl::ascii_islower(written[0])   ? to_lower(word)
         : absl::ascii_islower(written[1]) ? std::string(word)
                                           : to_upper(word);
}

std::string with_ordinal(const std::string& digits, const Token& token) {
  return token.ordinal.empty()
             ? digits
             : digits + std::string(ordinal_ending(digits, token.ordinal == "TH"));
}

void print_number(const Token& token, const NumberField& field, const Subject& subject,
                  std::string& out) {
  const Text keyword = field.keyword;
  if (keyword == "Q" && subject.date.month == 0) {
    return;
  }
  const Int value = field.value(subject);
  const bool is_fraction = keyword == "MS" || keyword == "US";
  if (subject.day_number && value >= 0 && token.ordinal.empty()) [[likely]] {
    std::array<char, kShortTextBytes> buffer;
    const Text digits(buffer.data(), write_int(buffer.data(), value));
    const int width = !token.unpadded || is_fraction ? field.width : 1;
    out.append(std::max(0, width - static_cast<int>(digits.size())), '0').append(digits);
    return;
  }
  // As in PostgreSQL, a minus sign takes a digit's place only in these.
  const bool sign_counts = is_fraction || keyword[0] == 'D' || keyword == "WW";
  const Int whole = keyword.starts_with("HH") ? subject.clock.hour
                    : keyword[0] == 'Y'       ? subject.shown(subject.date.year)
                                              : value;
  const int width = field.width + (whole < 0 && !sign_counts && field.width > 1 ? 1 : 0);
  out +=
      with_ordinal(fmt::format("{:0{}}", value, !token.unpadded || is_fraction ? width : 1), token);
}

std::string print_zone(const Token& token, const Subject& subject) {
  const int minutes = std::abs(subject.offset) / 60;
  const char sign = subject.offset < 0 ? '-' : '+';
  if (token.keyword == "TZ") {
    return token.written == "tz" ? to_lower(subject.zone) : std::string(subject.zone);
  }
  if (token.keyword != "OF") {
    return token.keyword == "TZH" ? fmt::format("{}{:02}", sign, minutes / 60)
                                  : fmt::format("{:02}", minutes % 60);
  }
  return fmt::format("{}{:0{}}", sign, minutes / 60, token.unpadded ? 1 : 2) +
         (subject.offset % 3600 != 0 ? fmt::format(":{:02}", minutes % 60) : "");
}

std::string print_roman_month(const Token& token, const CivilDate& date) {
  if (date.month == 0 && date.year == 0) {
    return "";
  }
  // A negative interval counts back from December.
  const int month = date.month == 0 ? (date.year < 0 ? 1 : 12) : (date.month + 13) % 13;
  return fmt::format("{:<{}}", in_case(kRomanMonths[month - 1], token.written),
                     token.unpadded ? 1 : 4);
}

std::string print_word(const Token& token, const Subject& subject) {
  const Text keyword = token.keyword;
  if (keyword.starts_with("FF")) {
    const int digits = keyword[2] - '0';
    return with_ordinal(
        fmt::format("{:0{}}", subject.clock.micros / kPowersOfTen[6 - digits], digits), token);
  }
  if (keyword == "Y,YYY") {
    const Int year = subject.shown(subject.date.year);
    return with_ordinal(fmt::format("{},{:03}", year / 1000, year % 1000), token);
  }
  if (keyword == "RM" || keyword == "FX") {
    return keyword == "RM" ? print_roman_month(token, subject.date) : "";
  }
  const bool is_half_day = keyword.ends_with('M') != keyword.ends_with("M.") && keyword != "TZM";
  const int day = is_half_day ? 0 : weekday(subject.days());
  if (keyword.starts_with("MON") || keyword.starts_with('D')) {
    const Text name = keyword[0] == 'M' ? kMonthNames[subject.date.month - 1] : kDayNames[day];
    const bool whole = keyword == "MONTH" || keyword == "DAY";
    return fmt::format("{:<{}}", in_case(whole ? name : name.substr(0, 3), token.written),
                       whole && !token.unpadded && !token.translated ? 9 : 1);
  }
  if (keyword == "OF" || keyword.starts_with("TZ")) {
    return print_zone(token, subject);
  }
  const Text word = is_half_day ? (subject.clock.hour % 24 >= 12 ? "PM" : "AM")
                                : (subject.date.year <= 0 ? "BC" : "AD");
  return in_case(keyword.size() == 2 ? std::string(word) : fmt::format("{}.{}.", word[0], word[1]),
                 token.written);
}

// A pattern with its fields looked up, for one batch.
class PatternPrinter {
 public:
  explicit PatternPrinter(Text text)
      : pattern_(read_pattern(text)), may_name_zone_(text.find_first_of("Zz") != Text::npos) {
    for (const Token& token : pattern_->tokens) {
      fields_.push_back(token.keyword.empty() ? nullptr : find_number_field(token.keyword));
    }
  }

  Value print(const Call& call, Value value) {
    if (call.args[0].type.id == kInterval) {
      const Interval interval = Repr<Interval>::from(value);
      return print({{interval.months / 12, interval.months % 12, interval.days},
                    split_clock(interval.micros)},
                   call.arena());
    }
    const Int timestamp = value.as_int();
    if (!is_finite_timestamp(timestamp)) {
      return Value::null();
    }
    const bool zoned = call.args[0].type.id == kTimestampTz;
    const int offset = zoned ? utc_offset(timestamp, call.context.zone) : 0;
    const Int local = timestamp + offset * kMicrosPerSecond;
    return print(
        {civil_from_days(day_of(local)), split_clock(time_of_day(local)), day_of(local), offset,
         zoned && may_name_zone_ ? zone_abbreviation(timestamp, call.context.zone) : ""},
        call.arena());
  }

 private:
  Value print(const Subject& subject, Arena& arena) {
    out_.clear();
    for (std::size_t i = 0; i < fields_.size(); ++i) {
      const Token& token = pattern_->tokens[i];
      if (token.keyword.empty()) {
        out_ += token.written;
      } else if (fields_[i] != nullptr) {
        print_number(token, *fields_[i], subject, out_);
      } else {
        out_ += print_word(token, subject);
      }
    }
    return pattern_->text.empty() ? Value::null() : to_value(out_, &arena);
  }

  std::shared_ptr<const Pattern> pattern_;
  std::vector<const NumberField*> fields_;
  bool may_name_zone_;
  std::string out_;
};

void print_by_pattern(const Call& call, Value* out) {
  std::optional<PatternPrinter> printer;
  Value last_pattern;
  for (std::size_t row = 0; row < call.rows; ++row) {
    const Value pattern = call.args[1][row];
    out[row] = Value::null();
    if (pattern.is_null() || call.args[0][row].is_null()) {
      continue;
    }
    if (!pattern.identical(std::exchange(last_pattern, pattern))) {
      printer.emplace(pattern.as_bytes());
    }
    out[row] = printer->print(call, call.args[0][row]);
  }
}

}  // namespace

void add_datetime_patterns(Registry& registry) {
  for (const TypeId type : {kTimestamp, kTimestampTz, kInterval}) {
    registry.add(FunctionKind::kScalar, "to_char", std::array{type, kText}, kText, print_by_pattern)
        .volatility = type == kInterval ? Volatility::kImmutable : Volatility::kStable;
  }
  registry.function("to_date", {kText, kText}, kDate,
                    [](Text text, Text pattern) { return read_date(text, pattern); });
  registry
      .function("to_timestamp", {kText, kText}, kTimestampTz,
                [](const Call& call, Text text, Text pattern) {
                  return read_instant(text, pattern, call.context.zone);
                })
      .stable();
}

}  // namespace baton::types
