// to_char(), to_date() and to_timestamp() for dates and times.
#include <algorithm>

#include "types/datetime/interval.h"
#include "types/functions/builtins.h"
#include "types/utf8.h"

namespace baton::types {
namespace {

using enum TypeId;

// Longer keywords come before their prefixes.
constexpr Text kKeywords[] = {
    "A.D.",  "A.M.", "B.C.", "P.M.", "AD",    "AM",   "BC",    "PM",   "CC",  "DAY",  "DDD",
    "DD",    "DY",   "D",    "FF1",  "FF2",   "FF3",  "FF4",   "FF5",  "FF6", "HH24", "HH12",
    "HH",    "IDDD", "ID",   "IW",   "IYYY",  "IYY",  "IY",    "I",    "J",   "MI",   "MM",
    "MONTH", "MON",  "MS",   "OF",   "Q",     "RM",   "SSSSS", "SSSS", "SS",  "TZH",  "TZM",
    "TZ",    "US",   "WW",   "W",    "Y,YYY", "YYYY", "YYY",   "YY",   "Y"};

struct Token {
  Text keyword;  // Empty for a literal character.
  Text written;
  bool unpadded = false;
  Text ordinal;  // "TH", "th" or nothing.
};

// Keywords are all capitals or all small letters. Names may also be capitalized.
bool spells(Text written, Text keyword) {
  const bool is_name = keyword.starts_with("MON") || keyword == "DAY" || keyword == "DY";
  return written == keyword || written == to_lower(keyword) ||
         (is_name && written == keyword[0] + to_lower(keyword.substr(1)));
}

bool take_word(Text& pattern, Text keyword) {
  const bool found = !pattern.empty() && absl::ascii_toupper(pattern[0]) == keyword[0] &&
                     spells(pattern.substr(0, keyword.size()), keyword);
  pattern.remove_prefix(found ? keyword.size() : 0);
  return found;
}

constexpr std::size_t kMaxPatternBytes = 1 << 16;

std::vector<Token> tokenize(Text pattern) {
  if (pattern.size() > kMaxPatternBytes) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "pattern is longer than {} bytes",
                   kMaxPatternBytes);
  }
  std::vector<Token> tokens;
  for (bool quoted = false; !pattern.empty();) {
    if (take(pattern, '"')) {
      quoted = !quoted;
      continue;
    }
    Token token{.unpadded = !quoted && (take_word(pattern, "FM") || take_word(pattern, "TM"))};
    const Text start = pattern;
    const auto* keyword = std::ranges::find_if(
        kKeywords, [&](Text candidate) { return !quoted && take_word(pattern, candidate); });
    if (keyword != std::end(kKeywords)) {
      token.keyword = *keyword;
      token.written = start.substr(0, keyword->size());
      token.ordinal = take_word(pattern, "TH") ? start.substr(keyword->size(), 2) : "";
    } else {
      if (quoted || pattern.starts_with("\\\"")) {
        take(pattern, '\\');
      }
      token.written = utf8::take_character(pattern);
    }
    tokens.push_back(token);
  }
  return tokens;
}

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
  Int day_of_year() const { return days() - days_from_civil({date.year, 1, 1}) + 1; }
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
    {"WW", 2, [](const Subject& s) { return (s.day_of_year() + 6) / 7; }},
    {"W", 1, [](const Subject& s) -> Int { return (s.date.day + 6) / 7; }},
    {"Q", 1, [](const Subject& s) -> Int { return (s.date.month + 2) / 3; }},
    {"CC", 2, [](const Subject& s) { return (s.date.year + (s.date.year > 0 ? 99 : -100)) / 100; }},
    {"J", 1, [](const Subject& s) { return s.days() + kJulianDayAtEpoch; }},
    {"TZM", 2, [](const Subject& s) -> Int { return std::abs(s.offset) / 60 % 60; }},
};

const NumberField* find_number_field(Text keyword) {
  keyword = keyword == "HH" ? "HH12" : (keyword == "SSSSS" ? "SSSS" : keyword);
  const auto* found = std::ranges::find(kNumberFields, keyword, &NumberField::keyword);
  return found == std::end(kNumberFields) ? nullptr : found;
}

// In the case of the keyword as it was written.
std::string in_case(Text word, Text written) {
  return absl::ascii_islower(written[0])   ? to_lower(word)
         : absl::ascii_islower(written[1]) ? std::string(word)
                                           : to_upper(word);
}

std::string print_number(const Token& token, const NumberField& field, const Subject& subject) {
  const Int value = field.value(subject);
  const bool is_fraction = field.keyword == "MS" || field.keyword == "US";
  // As in PostgreSQL, a minus sign takes a digit's place only in these.
  const int width = field.width + (value < 0 && !is_fraction && field.keyword != "DD" ? 1 : 0);
  std::string text = fmt::format("{:0{}}", value, !token.unpadded || is_fraction ? width : 1);
  if (!token.ordinal.empty()) {
    constexpr Text kEndings[] = {"th", "st", "nd", "rd"};
    const std::uint64_t last = magnitude(value) % 10;
    text +=
        in_case(kEndings[last > 3 || magnitude(value) / 10 % 10 == 1 ? 0 : last], token.ordinal);
  }
  return text;
}

std::string print_word(const Token& token, const Subject& subject) {
  const Text keyword = token.keyword;
  if (keyword.starts_with("MON") || keyword.starts_with('D')) {
    const int day = weekday(subject.days());
    const Text name = keyword[0] == 'M' ? kMonthNames[subject.date.month - 1] : kDayNames[day];
    const bool whole = keyword == "MONTH" || keyword == "DAY";
    return fmt::format("{:<{}}", in_case(whole ? name : name.substr(0, 3), token.written),
                       whole && !token.unpadded ? 9 : 1);
  }
  if (keyword.starts_with("FF")) {
    return fmt::format("{:06}", std::abs(subject.clock.micros)).substr(0, keyword[2] - '0');
  }
  if (keyword == "OF" || keyword == "TZH") {
    const int minutes = std::abs(subject.offset) / 60;
    return fmt::format("{}{:02}", subject.offset < 0 ? '-' : '+', minutes / 60) +
           (keyword == "OF" && minutes % 60 != 0 ? fmt::format(":{:02}", minutes % 60) : "");
  }
  if (keyword == "TZ") {
    return in_case(subject.zone, token.written);
  }
  if (keyword == "RM" || keyword == "Y,YYY") {
    throw unsupported(fmt::format("{} in to_char", keyword));
  }
  const Text word = keyword.find('M') != Text::npos ? (subject.clock.hour % 24 >= 12 ? "PM" : "AM")
                                                    : (subject.date.year <= 0 ? "BC" : "AD");
  return in_case(keyword.size() == 2 ? std::string(word) : fmt::format("{}.{}.", word[0], word[1]),
                 token.written);
}

// A column is nearly always printed with one pattern. The result lasts until the next call.
const std::vector<Token>& tokens_of(Text pattern) {
  thread_local std::string last_pattern;
  thread_local std::vector<Token> last_tokens;
  if (pattern != last_pattern || last_tokens.empty()) {
    last_tokens.clear();
    last_tokens = tokenize(last_pattern = pattern.substr(0, kMaxPatternBytes + 1));
  }
  return last_tokens;
}

std::optional<std::string> print(Text pattern, const Subject& subject) {
  std::string out;
  for (const Token& token : tokens_of(pattern)) {
    if (token.keyword.empty()) {
      out += token.written;
    } else if (const NumberField* field = find_number_field(token.keyword)) {
      out += print_number(token, *field, subject);
    } else {
      out += print_word(token, subject);
    }
  }
  return pattern.empty() ? std::nullopt : std::optional(out);
}

std::optional<std::string> print_timestamp(const Call& call, Int timestamp, Text pattern) {
  if (!is_finite_timestamp(timestamp)) {
    return std::nullopt;
  }
  const bool zoned = call.args[0].type.id == kTimestampTz;
  const int offset = zoned ? utc_offset(timestamp, call.context.zone) : 0;
  const Int local = timestamp + offset * kMicrosPerSecond;
  const bool may_name_zone = zoned && pattern.find_first_of("Zz") != Text::npos;
  return print(pattern,
               {civil_from_days(day_of(local)), split_clock(time_of_day(local)), day_of(local),
                offset, may_name_zone ? zone_abbreviation(timestamp, call.context.zone) : ""});
}

class PatternReader {
 public:
  PatternReader(Text text, Text pattern) : text_(text), rest_(text) {
    const std::vector<Token> tokens = tokenize(pattern);
    for (std::size_t i = 0; i < tokens.size() && !trim_spaces(rest_).empty(); ++i) {
      const bool next_is_number =
          i + 1 < tokens.size() && find_number_field(tokens[i + 1].keyword) != nullptr;
      read(tokens[i], next_is_number && !tokens[i].unpadded);
    }
  }

  Int days() const {
    const CivilDate date{before_christ_ ? 1 - date_.year : date_.year, date_.month, date_.day};
    const Int days = days_from_civil({date.year, 1, 1}) + day_of_year_ - 1;
    if (!is_real_date(date) || (day_of_year_ != 0 && civil_from_days(days).year != date.year)) {
      overflow();
    }
    return day_of_year_ != 0 ? days : days_from_civil(date);
  }

  Int instant(absl::TimeZone zone) const {
    if (clock_.hour > (twelve_hours_ ? 12 : 23) || clock_.minute > 59 || clock_.second > 59) {
      overflow();
    }
    const Int hour = twelve_hours_ ? clock_.hour % 12 + (afternoon_ ? 12 : 0) : clock_.hour;
    const Int time =
        ((hour * 60 + clock_.minute) * 60 + clock_.second) * kMicrosPerSecond + clock_.micros;
    return from_local(
        make_timestamp(civil_from_days(days()), time),
        offset_minutes_ ? absl::FixedTimeZone(*offset_minutes_ * (west_ ? -60 : 60)) : zone);
  }

 private:
  [[noreturn]] void overflow() const {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"",
                   text_);
  }
  [[noreturn]] void fail(const Token& token) const {
    throw SqlError(sqlstate::kInvalidDatetimeFormat, "invalid value \"{}\" for \"{}\"",
                   utf8::prefix(rest_, std::ssize(token.written)), token.written);
  }

  void read(const Token& token, bool fixed_width) {
    if (token.keyword.empty()) {
      // A separator stands for any separator or none, and a letter for any character.
      const bool is_sign = rest_[0] == '-' || rest_[0] == '+';
      if (absl::ascii_isalnum(token.written[0]) ||
          (!absl::ascii_isalnum(rest_[0]) && !(is_sign && token.written == " "))) {
        utf8::take_character(rest_);
      }
      return;
    }
    take_while(rest_, is_space);
    if (token.keyword == "TZH") {
      west_ = take_sign(rest_);
      offset_minutes_ = read_digits(token, 2).first * 60;
    } else if (const NumberField* field = find_number_field(token.keyword)) {
      take_while(rest_, [](char c) { return c == '-' || c == '+'; });
      const auto [value, digits] = read_digits(token, fixed_width ? field->width : 9);
      store_number(field->keyword, value, digits);
      rest_ = utf8::skip(rest_, std::ssize(token.ordinal));
    } else {
      read_word(token);
    }
  }

  std::pair<int, int> read_digits(const Token& token, std::size_t most) {
    Text window = rest_.substr(0, most);
    const Text digits = take_digits(window);
    int value = 0;
    if (!parse_whole(digits, &value)) {
      fail(token);
    }
    rest_.remove_prefix(digits.size());
    return {value, static_cast<int>(digits.size())};
  }

  void store_number(Text keyword, int value, int digits) {
    if (keyword == "YYYY" || keyword == "YY") {
      date_.year = value + (keyword == "YY" && digits <= 2 ? (value < 70 ? 2000 : 1900) : 0);
    } else if (keyword == "MM" || keyword == "DD") {
      (keyword == "MM" ? date_.month : date_.day) = std::max(value, 1);
    } else if (keyword == "DDD") {
      day_of_year_ = value;
    } else if (keyword.starts_with("HH")) {
      clock_.hour = value;
      twelve_hours_ |= keyword == "HH12";
    } else if (keyword == "MI" || keyword == "SS") {
      (keyword == "MI" ? clock_.minute : clock_.second) = value;
    } else if (keyword == "MS" || keyword == "US") {
      clock_.micros +=
          digits <= (keyword == "MS" ? 3 : 6) ? value * kPowersOfTen[6 - digits] : (overflow(), 0);
    } else if (keyword == "TZM") {
      offset_minutes_ = offset_minutes_.value_or(0) + (value < 60 ? value : (overflow(), 0));
    } else {
      throw unsupported(fmt::format("{} in a pattern for input", keyword));
    }
  }

  int read_name(const Token& token, std::span<const Text> names, std::size_t letters) {
    for (std::size_t i = 0; i < names.size(); ++i) {
      const Text name = names[i].substr(0, letters);
      if (equals_ignoring_case(rest_.substr(0, name.size()), name)) {
        rest_.remove_prefix(name.size());
        return static_cast<int>(i);
      }
    }
    fail(token);
  }

  void read_word(const Token& token) {
    const Text keyword = token.keyword;
    if (keyword.starts_with("MON")) {
      date_.month = read_name(token, kMonthNames, keyword == "MON" ? 3 : Text::npos) + 1;
    } else if (keyword == "DAY" || keyword == "DY") {
      read_name(token, kDayNames, keyword == "DY" ? 3 : Text::npos);
    } else if (keyword == "AM" || keyword == "PM") {
      afternoon_ = read_name(token, std::array<Text, 2>{"AM", "PM"}, 2) == 1;
      twelve_hours_ = true;
    } else if (keyword == "AD" || keyword == "BC") {
      before_christ_ = read_name(token, std::array<Text, 2>{"AD", "BC"}, 2) == 1;
    } else {
      throw unsupported(fmt::format("{} in a pattern for input", keyword));
    }
  }

  Text text_;
  Text rest_;
  CivilDate date_{0, 1, 1};
  ClockTime clock_;
  int day_of_year_ = 0;
  bool twelve_hours_ = false;
  bool afternoon_ = false;
  bool before_christ_ = false;
  bool west_ = false;
  std::optional<int> offset_minutes_;
};

}  // namespace

void add_datetime_patterns(Registry& registry) {
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    registry
        .function("to_char", {type, kText}, kText,
                  [](const Call& call, Int timestamp, Text pattern) {
                    return print_timestamp(call, timestamp, pattern);
                  })
        .stable();
  }
  registry.function("to_char", {kInterval, kText}, kText, [](Interval interval, Text pattern) {
    return print(pattern, {{interval.months / 12, interval.months % 12, interval.days},
                           split_clock(interval.micros)});
  });
  registry.function("to_date", {kText, kText}, kDate, [](Text text, Text pattern) {
    return checked_date(PatternReader(text, pattern).days());
  });
  registry
      .function("to_timestamp", {kText, kText}, kTimestampTz,
                [](const Call& call, Text text, Text pattern) {
                  return PatternReader(text, pattern).instant(call.context.zone);
                })
      .stable();
}

}  // namespace baton::types
