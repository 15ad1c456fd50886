// to_char() and to_number() for numbers, with the patterns 9 0 . , D G L S MI PR and FM.
#include <algorithm>

#include "types/cast.h"
#include "types/functions/builtins.h"
#include "types/numeric.h"
#include "types/scan.h"

namespace baton::types {
namespace {

using enum TypeId;

enum class Sign : std::uint8_t { kDefault, kLeading, kTrailing, kBrackets, kPlaced };

struct Item {
  char symbol;  // One of 9 0 . , M (the sign, where it stands), or ' for a literal.
  char literal = 0;
};

struct NumberPattern {
  explicit NumberPattern(Text text) {
    const auto take_word = [&](Text word) {
      const bool found = equals_ignoring_case(text.substr(0, word.size()), word);
      text.remove_prefix(found ? word.size() : 0);
      return found;
    };
    while (!text.empty()) {
      for (const Text word : {"EEEE", "PL", "SG", "RN", "TH", "V", "B", "C"}) {
        if (take_word(word)) {
          throw unsupported(fmt::format("{} in a number pattern", word));
        }
      }
      if (take(text, '"')) {
        for (const char c : take_while(text, [](char next) { return next != '"'; })) {
          items.push_back({'\'', c});
        }
        take(text, '"');
      } else if (take_word("FM")) {
        unpadded = true;
      } else if (take_word("MI")) {
        sign = Sign::kPlaced;
        items.push_back({'M'});
      } else if (take_word("PR")) {
        sign = Sign::kBrackets;
      } else if (take_word("S")) {
        sign = whole_digits + fraction_digits == 0 ? Sign::kLeading : Sign::kTrailing;
      } else {
        add(text[0]);
        text.remove_prefix(1);
      }
    }
  }

  void add(char c) {
    const char upper = absl::ascii_toupper(c);
    if (c == '9' || c == '0') {
      const int position = whole_digits + fraction_digits;
      ++(has_point ? fraction_digits : whole_digits);
      first_zero = c == '0' ? std::min(first_zero, position) : first_zero;
      last_zero = c == '0' ? position : last_zero;
      items.push_back({c});
    } else if (c == '.' || upper == 'D') {
      if (std::exchange(has_point, true)) {
        throw SqlError(sqlstate::kSyntaxError, "multiple decimal points");
      }
      items.push_back({'.'});
    } else if (c == ',' || upper == 'G') {
      items.push_back({','});
    } else {
      items.push_back({'\'', upper == 'L' ? ' ' : c});  // The C locale has no currency symbol.
    }
  }

  std::vector<Item> items;
  int whole_digits = 0;
  int fraction_digits = 0;
  int first_zero = INT32_MAX;  // Counted in digits.
  int last_zero = -1;
  bool has_point = false;
  bool unpadded = false;
  Sign sign = Sign::kDefault;
};

// A character for each digit of the pattern: a space for one that is not shown.
std::string digits_for(Value rounded, const NumberPattern& pattern) {
  std::string text;
  numeric::append_text(rounded, text);
  const std::size_t size = pattern.whole_digits + pattern.fraction_digits;
  std::erase_if(text, [](char c) { return c == '-' || c == '.'; });
  if (pattern.has_point && pattern.whole_digits > 0 && text[0] == '0') {
    text.erase(0, 1);
  }
  if (!numeric::is_finite(rounded) || text.size() > size) {
    return std::string(size, '#');
  }
  text.insert(0, size - text.size(), ' ');
  for (int i = 0; i < std::ssize(text); ++i) {
    text[i] = text[i] == ' ' && i >= pattern.first_zero ? '0' : text[i];
  }
  if (pattern.unpadded) {
    for (int i = static_cast<int>(size) - 1;
         i >= pattern.whole_digits && i > pattern.last_zero && text[i] == '0'; --i) {
      text[i] = ' ';
    }
  }
  if (pattern.whole_digits > 0 && text.find_first_not_of(' ') == std::string::npos) {
    text[pattern.whole_digits - 1] = '0';
  }
  return text;
}

// What stands right before the first digit that is shown, and right after the last one.
std::pair<Text, Text> sign_marks(const NumberPattern& pattern, bool negative) {
  const Text blank = pattern.unpadded ? "" : " ";
  switch (pattern.sign) {
    case Sign::kDefault:
      return {negative ? "-" : blank, ""};
    case Sign::kLeading:
      return {negative ? "-" : "+", ""};
    case Sign::kTrailing:
      return {"", negative ? "-" : "+"};
    case Sign::kBrackets:
      return {negative ? "<" : blank, negative ? ">" : blank};
    default:
      return {"", ""};
  }
}

std::string print(Value number, const NumberPattern& pattern, Arena& arena) {
  if (numeric::is_nan(number)) {
    return "NaN";
  }
  const Value rounded =
      numeric::round(number, pattern.fraction_digits, numeric::Rounding::kNearest, arena);
  const bool negative = numeric::sign(rounded) < 0;
  const std::string digits = digits_for(rounded, pattern);
  const auto [before, after] = sign_marks(pattern, negative);
  const Text blank = pattern.unpadded ? "" : " ";
  std::string out;
  std::size_t next = 0;
  bool started = false;
  for (const Item item : pattern.items) {
    const bool is_digit_item = is_digit(item.symbol);
    if (item.symbol == '.' && pattern.fraction_digits == 0) {
      continue;
    }
    if (item.symbol == '.' || (is_digit_item && digits[next] != ' ')) {
      out += std::exchange(started, true) ? "" : before;
      out += is_digit_item ? digits[next] : '.';
    } else if (item.symbol == '\'') {
      out += item.literal;
    } else if (item.symbol == 'M') {
      out += negative ? "-" : blank;
    } else {
      out += item.symbol == ',' && started ? "," : blank;
    }
    if (is_digit_item && ++next == digits.size()) {
      out += after;
    }
  }
  return out;
}

// Takes as many digits as the pattern has places for, and skips a character for each literal.
Value read(Text text, const NumberPattern& pattern, Arena& arena) {
  const bool negative =
      text.find_first_of(pattern.sign == Sign::kBrackets ? "<" : "-") != Text::npos;
  std::string number = negative ? "-" : "";
  int fraction_digits = -1;
  for (const Item item : pattern.items) {
    if (item.symbol == ',') {
      take(text, ',');
    } else if (item.symbol == '\'' && !text.empty() && !is_digit(text[0])) {
      text.remove_prefix(1);
    } else if (item.symbol == '.' || is_digit(item.symbol)) {
      take_while(text, [](char c) { return is_space(c) || c == '-' || c == '+' || c == '<'; });
      if (text.empty()) {
        break;
      }
      if (text[0] == '.' && pattern.has_point && fraction_digits < 0) {
        number += '.';
        fraction_digits = 0;
      } else if (is_digit(text[0]) && fraction_digits < pattern.fraction_digits) {
        number += text[0];
        fraction_digits += fraction_digits < 0 ? 0 : 1;
      }
      text.remove_prefix(1);
    }
  }
  return numeric::parse(number, arena);
}

}  // namespace

void add_number_patterns(Registry& registry) {
  for (const TypeId type : {kInt4, kInt8, kFloat8, kNumeric}) {
    registry.function(
        "to_char", {type, kText}, kText, [](const Call& call, Value value, Text pattern) {
          const Value number =
              cast_value(value, call.args[0].type, kNumeric, CastContext::kExplicit, call.context);
          return print(number, NumberPattern(pattern), call.arena());
        });
  }
  registry.function("to_number", {kText, kText}, kNumeric,
                    [](const Call& call, Text text, Text pattern) {
                      return read(text, NumberPattern(pattern), call.arena());
                    });
}

}  // namespace baton::types
