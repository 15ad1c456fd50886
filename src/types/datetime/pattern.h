// The patterns of to_char(), to_date() and to_timestamp() for dates and times.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "types/datetime/time_zone.h"

namespace baton::types {

// Throws 54000 for a pattern, of dates or of numbers, that is too long.
void check_pattern_size(std::string_view pattern);

// Removes `keyword`, in capitals or in small letters, from the front of `pattern`.
bool take_keyword(std::string_view& pattern, std::string_view keyword);

// Removes one literal character, or a run of them in quotes, and returns each without its escape.
std::vector<std::string_view> take_literals(std::string_view& pattern);

struct PatternToken {
  std::string_view keyword;  // In capitals, and one spelling for each field. Empty for a literal.
  std::string_view written;
  bool quoted = false;
  bool unpadded = false;
  bool translated = false;
  std::string_view ordinal;  // "TH", "th" or nothing.
};

struct Pattern {
  std::string text;
  std::vector<PatternToken> tokens;  // They point into `text`.
};

// May yield.
std::shared_ptr<const Pattern> read_pattern(std::string_view text);

inline constexpr std::string_view kRomanMonths[] = {"I",   "II",   "III", "IV", "V",  "VI",
                                                    "VII", "VIII", "IX",  "X",  "XI", "XII"};

// "st", "nd", "rd" or "th", for a number that ends with these digits.
std::string_view ordinal_ending(std::string_view digits, bool capitals);

std::int64_t read_date(std::string_view text, std::string_view pattern);
std::int64_t read_instant(std::string_view text, std::string_view pattern, const TimeZone& zone);

}  // namespace baton::types
