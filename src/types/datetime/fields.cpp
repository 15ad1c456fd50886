#include "types/datetime/fields.h"

#include <algorithm>
#include <span>

#include "types/datetime/calendar.h"
#include "types/scan.h"

namespace baton::types {
namespace {

using Kind = DateField::Kind;

constexpr std::size_t kMaxFields = 25;

std::optional<int> find_name(std::span<const std::string_view> names, std::string_view word) {
  for (std::size_t i = 0; i < names.size(); ++i) {
    if (word.size() >= 3 && equals_ignoring_case(names[i].substr(0, word.size()), word) &&
        (word.size() == 3 || word.size() == names[i].size() || word == "sept" || word == "tues" ||
         word == "thur" || word == "thurs")) {
      return static_cast<int>(i);
    }
  }
  return std::nullopt;
}

// Digits may follow these directly. After any other word they make a zone such as "utc+3".
bool is_keyword(std::string_view word) {
  constexpr auto kWords = std::to_array<std::string_view>(
      {"t",     "j",        "jd",        "julian", "am",       "pm", "ad", "bc", "at", "on", "now",
       "today", "tomorrow", "yesterday", "epoch",  "allballs", "y",  "m",  "d",  "h",  "mm", "s"});
  return find_month(word) || is_weekday(word) || std::ranges::count(kWords, word) != 0;
}

bool starts_with_any(std::string_view text, std::string_view characters) {
  return !text.empty() && characters.find(text.front()) != std::string_view::npos;
}

template <typename Predicate>
void skip(std::string_view& text, Predicate wanted, std::string_view also) {
  take_while(text, [&](char c) { return wanted(c) || also.find(c) != std::string_view::npos; });
}

Kind take_numeric(std::string_view& text) {
  take_digits(text);
  if (text.starts_with(':')) {
    skip(text, is_digit, ":.");
    return Kind::kClock;
  }
  if (!starts_with_any(text, "-/.")) {
    return Kind::kNumber;
  }
  const std::string_view separator = text.substr(0, 1);
  text.remove_prefix(1);
  if (take_digits(text).empty()) {
    skip(text, absl::ascii_isalnum, separator);
  } else if (text.starts_with(separator)) {
    skip(text, is_digit, separator);
  } else if (separator == ".") {
    return Kind::kNumber;
  }
  return Kind::kJoined;
}

Kind take_alphabetic(std::string_view& text) {
  const std::string_view word = take_while(text, absl::ascii_isalpha);
  if (starts_with_any(text, "-/.") || (starts_with_any(text, "+0123456789") && !is_keyword(word))) {
    skip(text, absl::ascii_isalnum, "+-/_.:");
    return Kind::kJoined;
  }
  return Kind::kWord;
}

std::optional<Kind> take_field(std::string_view& text) {
  if (is_digit(text.front())) {
    return take_numeric(text);
  }
  if (absl::ascii_isalpha(text.front())) {
    return take_alphabetic(text);
  }
  if (take(text, '.')) {
    take_digits(text);
    return Kind::kNumber;
  }
  if (!take(text, '+') && !take(text, '-')) {
    return std::nullopt;
  }
  take_while(text, is_space);
  if (!take_digits(text).empty()) {
    skip(text, is_digit, ":.-");
    return Kind::kOffset;
  }
  return take_while(text, absl::ascii_isalpha).empty() ? std::nullopt : std::optional(Kind::kWord);
}

bool is_filler(char c) {
  return is_space(c) || (absl::ascii_ispunct(c) && c != '+' && c != '-' && c != '.');
}

}  // namespace

std::optional<DateFields> split_date_fields(std::string_view text) {
  DateFields fields;
  for (take_while(text, is_filler); !text.empty(); take_while(text, is_filler)) {
    const std::string_view before = text;
    const std::optional<Kind> kind = take_field(text);
    if (!kind || fields.size() == kMaxFields) {
      return std::nullopt;
    }
    fields.push_back({*kind, before.substr(0, before.size() - text.size())});
  }
  return fields;
}

std::optional<int> find_month(std::string_view word) { return find_name(kMonthNames, word); }

bool is_weekday(std::string_view word) { return word == "weds" || find_name(kDayNames, word); }

}  // namespace baton::types
