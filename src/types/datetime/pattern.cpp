#include "types/datetime/pattern.h"

#include <algorithm>

#include "runtime/pace.h"
#include "types/scan.h"
#include "types/utf8.h"

namespace baton::types {
namespace {

using Text = std::string_view;

constexpr std::size_t kMaxPatternBytes = 1 << 16;

// Longer keywords come before their prefixes.
constexpr Text kKeywords[] = {
    "A.D.", "A.M.",  "B.C.", "P.M.", "AD",  "AM",    "BC",   "PM",    "CC",   "DAY", "DDD",
    "DD",   "DY",    "D",    "FF1",  "FF2", "FF3",   "FF4",  "FF5",   "FF6",  "FX",  "HH24",
    "HH12", "HH",    "IDDD", "ID",   "IW",  "IYYY",  "IYY",  "IY",    "I",    "J",   "MI",
    "MM",   "MONTH", "MON",  "MS",   "OF",  "Q",     "RM",   "SSSSS", "SSSS", "SS",  "TZH",
    "TZM",  "TZ",    "US",   "WW",   "W",   "Y,YYY", "YYYY", "YYY",   "YY",   "Y"};

// The name of a month or a day may also be capitalized.
bool take_field(Text& pattern, Text keyword) {
  if ((keyword.starts_with("MON") || keyword == "DAY" || keyword == "DY") &&
      pattern.starts_with(keyword[0] + to_lower(keyword.substr(1)))) {
    pattern.remove_prefix(keyword.size());
    return true;
  }
  return take_keyword(pattern, keyword);
}

std::vector<PatternToken> tokenize(Text pattern) {
  std::vector<PatternToken> tokens;
  for (runtime::Pace pace; !pattern.empty(); pace.step(std::size(kKeywords))) {
    PatternToken token{.unpadded = take_keyword(pattern, "FM")};
    token.translated = !token.unpadded && take_keyword(pattern, "TM");
    const Text start = pattern;
    const auto* keyword =
        std::ranges::find_if(kKeywords, [&](Text each) { return take_field(pattern, each); });
    if (keyword == std::end(kKeywords)) {
      for (const Text literal : take_literals(pattern)) {
        tokens.push_back({.written = literal, .quoted = start.starts_with('"')});
      }
      continue;
    }
    token.keyword = *keyword == "HH" ? "HH12" : (*keyword == "SSSSS" ? "SSSS" : *keyword);
    token.written = start.substr(0, keyword->size());
    if (take_keyword(pattern, "TH")) {
      token.ordinal = start.substr(keyword->size(), 2);
    } else if (pattern.starts_with("SP")) {  // Reserved for spelling numbers out.
      pattern.remove_prefix(2);
    }
    tokens.push_back(token);
  }
  return tokens;
}

}  // namespace

void check_pattern_size(Text pattern) {
  if (pattern.size() > kMaxPatternBytes) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "pattern is longer than {} bytes",
                   kMaxPatternBytes);
  }
}

bool take_keyword(Text& pattern, Text keyword) {
  const bool found = !pattern.empty() && absl::ascii_toupper(pattern[0]) == keyword[0] &&
                     (pattern.starts_with(keyword) || pattern.starts_with(to_lower(keyword)));
  pattern.remove_prefix(found ? keyword.size() : 0);
  return found;
}

std::vector<Text> take_literals(Text& pattern) {
  std::vector<Text> literals;
  if (take(pattern, '"')) {
    while (!pattern.empty() && !take(pattern, '"')) {
      pattern.remove_prefix(pattern.size() > 1 && pattern[0] == '\\' ? 1 : 0);
      literals.push_back(utf8::take_character(pattern));
    }
  } else if (!pattern.empty()) {
    pattern.remove_prefix(pattern.starts_with("\\\"") ? 1 : 0);
    literals.push_back(utf8::take_character(pattern));
  }
  return literals;
}

// A column is nearly always printed or read with one pattern.
std::shared_ptr<const Pattern> read_pattern(Text text) {
  thread_local std::shared_ptr<const Pattern> last;
  if (!last || text != last->text) {
    check_pattern_size(text);
    auto pattern = std::make_shared<Pattern>();
    pattern->text = text;
    pattern->tokens = tokenize(pattern->text);
    last = std::move(pattern);
  }
  return last;
}

Text ordinal_ending(Text digits, bool capitals) {
  const bool teen = digits.size() > 1 && digits[digits.size() - 2] == '1';
  const int last = digits.back() - '0';
  return Text(capitals ? "THSTNDRD" : "thstndrd").substr(last > 3 || teen ? 0 : 2 * last, 2);
}

}  // namespace baton::types
