// to_char() and to_number() for numbers. The locale is C, which has no currency symbol.
#include <algorithm>
#include <cmath>

#include "types/cast.h"
#include "types/datetime/pattern.h"
#include "types/functions/builtins.h"
#include "types/numeric.h"
#include "types/utf8.h"

namespace baton::types {
namespace {

using enum TypeId;

constexpr Text kKeywords[] = {"9", "0",  ",",  ".",  "B",  "C",  "D",  "EEEE", "FM", "G",
                              "L", "MI", "PL", "PR", "RN", "SG", "SP", "S",    "TH", "V"};

struct Item {
  bool is_place() const { return keyword == "9" || keyword == "0" || keyword == "."; }

  Text keyword;  // Empty for a literal character.
  Text written;
};

struct NumberPattern {
  explicit NumberPattern(Text text) {
    check_pattern_size(text);
    while (!text.empty()) {
      const Text start = text;
      const auto* keyword =
          std::ranges::find_if(kKeywords, [&](Text each) { return take_keyword(text, each); });
      if (keyword != std::end(kKeywords)) {
        add({*keyword == "D" ? "." : (*keyword == "G" ? "," : *keyword),
             start.substr(0, keyword->size())});
        continue;
      }
      for (const Text literal : take_literals(text)) {
        items.push_back({"", literal});
      }
    }
  }

  static void refuse_if(bool wrong, const Item& item) {
    if (wrong) {
      throw SqlError(sqlstate::kSyntaxError,
                     "\"{}\" conflicts with an earlier part of the number pattern", item.written);
    }
  }

  void add(const Item& item) {
    const Text keyword = item.keyword;
    if (keyword == "9" || keyword == "0") {
      refuse_if(brackets, item);
      add_digit(keyword == "0");
    } else if (keyword == "." || keyword == "V") {
      refuse_if(has_point || (keyword == "." && shifts), item);
      (keyword == "." ? has_point : shifts) = true;
    } else if (keyword == "S" || keyword == "PR") {
      refuse_if(anchored_sign || placed_minus || placed_plus || (keyword == "S" && brackets), item);
      (keyword == "S" ? anchored_sign : brackets) = true;
      digits_before_sign = has_point ? -1 : whole_digits;
    } else if (keyword == "MI" || keyword == "PL" || keyword == "SG") {
      refuse_if(anchored_sign, item);
      placed_minus |= keyword != "PL";
      placed_plus |= keyword != "MI";
    } else if (keyword == "EEEE" || keyword == "RN") {
      throw unsupported(fmt::format("{} in a number pattern", keyword));
    }
    unpadded |= keyword == "FM";
    items.push_back(item);
  }

  void add_digit(bool zero) {
    if (shifts && !zero) {
      ++shift;
      return;
    }
    if (zero && !has_point && !first_zero) {
      first_zero = whole_digits;
    }
    ++(has_point ? fraction_digits : whole_digits);
    last_zero = zero ? whole_digits + fraction_digits : last_zero;
  }

  std::vector<Item> items;
  int whole_digits = 0;
  int fraction_digits = 0;
  int shift = 0;                  // The nines after V, each of which multiplies by ten.
  std::optional<int> first_zero;  // Among the whole digits, from zero.
  int last_zero = 0;              // Among all digits, from one.
  int digits_before_sign = -1;    // Negative if S follows the point.
  bool has_point = false;
  bool shifts = false;
  bool unpadded = false;
  bool anchored_sign = false;
  bool placed_minus = false;
  bool placed_plus = false;
  bool brackets = false;
};

// Lays the text of a rounded number over the pattern's places: its digits and its point.
class NumberPrinter {
 public:
  NumberPrinter(const NumberPattern& pattern, Text text, int fraction_digits)
      : pattern_(pattern), negative_(take(text, '-')), number_(text) {
    const int whole = pattern.whole_digits + pattern.shift;
    padding_ = whole - static_cast<int>(std::min(text.find('.'), text.size()));
    if (padding_ < 0) {
      padding_ = 0;
      number_ = std::string(whole, '#') + '.' + std::string(fraction_digits, '#');
    }
    if (pattern.unpadded && pattern.has_point && number_.find('.') != Text::npos) {
      last_shown_ = std::max(static_cast<int>(number_.find_last_not_of('0')),
                             std::min<int>(pattern.last_zero - padding_, std::ssize(number_) - 1));
    }
    hides_zero_ = !pattern.first_zero && number_[0] == '0' && fraction_digits > 0;
    sign_trails_ = pattern.anchored_sign &&
                   (pattern.digits_before_sign < 0 || pattern.digits_before_sign == whole);
    sign_due_ = !pattern.placed_minus &&
                (pattern.placed_plus || negative_ || !pattern.unpadded || pattern.anchored_sign);
    places_ =
        whole + fraction_digits + (pattern.has_point ? 1 : 0) - (sign_due_ || padding_ > 0 ? 0 : 1);
  }

  std::string print() {
    for (const Item& item : pattern_.items) {
      print(item);
    }
    return out_.substr(0, cut_at_);
  }

 private:
  Text blank() const { return pattern_.unpadded ? "" : " "; }
  bool has_brackets() const {
    return pattern_.brackets &&
           (negative_ || !pattern_.unpadded || pattern_.placed_minus || pattern_.placed_plus);
  }

  void print(const Item& item) {
    const Text keyword = item.keyword;
    if (item.is_place()) {
      print_place(keyword == "0");
    } else if (keyword.empty()) {
      out_ += item.written;
    } else if (keyword == ",") {
      out_ += after_digit_ ? "," : blank();
    } else if (keyword == "L") {
      out_ += ' ';
    } else if (keyword == "MI" || keyword == "PL" || keyword == "SG") {
      out_ += keyword == (negative_ ? "PL" : "MI") ? blank() : (negative_ ? "-" : "+");
    } else if (keyword == "TH" && number_[0] != '#' && !negative_ && !pattern_.has_point) {
      if (!is_digit(number_.back())) {
        throw SqlError(sqlstate::kInvalidTextRepresentation, "\"{}\" is not a number", number_);
      }
      out_ += ordinal_ending(number_, item.written == "TH");
    }
  }

  void print_leading_sign() {
    if (pattern_.anchored_sign) {
      out_ += sign_trails_ ? "" : (negative_ ? "-" : "+");
    } else if (has_brackets()) {
      out_ += negative_ ? '<' : ' ';
    } else {
      out_ += negative_ ? "-" : blank();
    }
    sign_due_ = false;
  }

  void print_place(bool forced) {
    const bool zero_filled = pattern_.first_zero && place_ >= *pattern_.first_zero;
    // The zero of 0.5 is left out, unless nothing follows the point.
    const bool hidden = hides_zero_ && next_ == 0 && (!last_shown_ || number_[*last_shown_] != '.');
    after_digit_ = false;
    if (sign_due_ && (place_ >= padding_ || zero_filled) && !hidden) {
      print_leading_sign();
    }
    if (place_ < padding_) {
      out_ += zero_filled ? "0" : blank();
      after_digit_ = zero_filled;
    } else {
      print_next(forced, hidden);
    }
    ++place_;
    if (place_ == places_ && last_shown_ != next_) {
      out_ += !sign_due_ && has_brackets() ? (negative_ ? ">" : " ")
                                           : (sign_trails_ ? (negative_ ? "-" : "+") : "");
    }
  }

  void print_next(bool forced, bool hidden) {
    const bool trimmed = last_shown_ && next_ > *last_shown_ && !forced;
    if (next_ == std::ssize(number_)) {  // As in PostgreSQL, the output ends where the number does.
      cut_at_ = trimmed ? cut_at_ : std::min(cut_at_, out_.size());
      return;
    }
    if (hidden) {
      out_ += blank();
    } else if (!trimmed) {
      out_ += number_[next_];
      after_digit_ = number_[next_] != '.' && (!hides_zero_ || next_ > 0);
    }
    ++next_;
  }

  const NumberPattern& pattern_;
  bool negative_;
  std::string number_;
  int padding_ = 0;                // Places before the number starts.
  int places_ = 0;                 // A trailing sign follows this many.
  std::optional<int> last_shown_;  // In `number_`, where FM trims zeros.
  bool hides_zero_ = false;
  bool sign_trails_ = false;
  bool sign_due_ = false;
  bool after_digit_ = false;
  int place_ = 0;
  int next_ = 0;
  std::string out_;
  std::size_t cut_at_ = Text::npos;
};

Value power_of_ten(int exponent, Arena& arena) {
  return numeric::parse(fmt::format("1e{}", exponent), arena);
}

std::string print_exact(Value number, const NumberPattern& pattern, Arena& arena) {
  const Value shifted = numeric::multiply(number, power_of_ten(pattern.shift, arena), arena);
  std::string text;
  numeric::append_text(
      numeric::round(shifted, pattern.fraction_digits, numeric::Rounding::kNearest, arena), text);
  return NumberPrinter(pattern, text, pattern.fraction_digits).print();
}

// Rounds once, from the binary value, and shows no more digits than the type can be trusted with.
template <typename Float>
std::string print_float(Float number, const NumberPattern& pattern) {
  const double shifted = number * static_cast<Float>(std::pow(10.0, pattern.shift));
  const auto text = [&](double value, int fraction_digits) -> std::string {
    if (!std::isfinite(value)) {
      return std::isnan(value) ? "NaN" : (value < 0 ? "-Infinity" : "Infinity");
    }
    return fmt::format("{:.{}f}", value, fraction_digits);
  };
  const auto whole_digits = static_cast<int>(text(std::fabs(shifted), 0).size());
  const int fraction_digits =
      std::clamp(std::numeric_limits<Float>::digits10 - whole_digits, 0, pattern.fraction_digits);
  return NumberPrinter(pattern, text(shifted, fraction_digits), fraction_digits).print();
}

// Each place of the pattern takes one character, and keeps it if it belongs to a number.
class NumberReader {
 public:
  NumberReader(const NumberPattern& pattern, Text text) : pattern_(pattern), rest_(text) {}

  Value read(Arena& arena) {
    for (const Item& item : pattern_.items) {
      if (!rest_.empty()) {
        read(item);
      }
    }
    const std::array limits{pattern_.whole_digits + pattern_.shift + fraction_, fraction_};
    const Value number = numeric::parse(sign_ + number_, arena);
    const Value fitted = numeric::apply_typmod(number, ((limits[0] << 16) | limits[1]) + 4, arena);
    return pattern_.shifts ? numeric::multiply(fitted, shift_factor(arena), arena) : fitted;
  }

 private:
  Value shift_factor(Arena& arena) const {
    return numeric::power(Value::of_int(10), Value::of_int(-pattern_.shift), arena);
  }

  bool take_sign_among(Text signs) {
    if (rest_.empty() || signs.find(rest_[0]) == Text::npos) {
      return false;
    }
    sign_ = rest_[0] == '+' ? '+' : '-';
    rest_.remove_prefix(1);
    return true;
  }

  void pass_decoration(int count) {
    for (; count > 0 && !rest_.empty() && Text("0123456789.,+-").find(rest_[0]) == Text::npos;
         --count) {
      utf8::take_character(rest_);
    }
  }

  void read(const Item& item) {
    const Text keyword = item.keyword;
    if (item.is_place()) {
      read_place(keyword == ".");
      rest_.remove_prefix(rest_.empty() ? 0 : 1);
    } else if (keyword.empty()) {
      utf8::take_character(rest_);
    } else if (keyword == "," && !pattern_.unpadded) {
      take(rest_, ',');
    } else if (keyword == "L" || (keyword == "TH" && !pattern_.has_point)) {
      pass_decoration(keyword == "L" ? 1 : 2);
    } else if ((keyword == "MI" || keyword == "PL" || keyword == "SG") &&
               !take_sign_among(keyword == "MI" ? "-" : (keyword == "PL" ? "+" : "+-"))) {
      pass_decoration(1);
    }
  }

  // Leaves the last character that it looked at.
  void read_place(bool is_point) {
    take(rest_, ' ');
    if (sign_ == ' ' && !is_point && digits_ == 0) {
      take_sign_among(pattern_.brackets ? "+-<" : "+-");
    }
    if (rest_.empty()) {
      return;
    }
    const char c = rest_[0];
    if (is_digit(c) && past_point_ && fraction_ == pattern_.fraction_digits) {
      return;
    }
    const bool kept = is_digit(c) || (c == '.' && pattern_.has_point && !past_point_);
    if (kept) {
      number_ += c;
      digits_ += is_digit(c) ? 1 : 0;
      fraction_ += past_point_ ? 1 : 0;
      past_point_ |= c == '.';
    }
    if (sign_ == ' ' && digits_ > 0) {
      read_trailing_sign(kept);
    }
  }

  void read_trailing_sign(bool after_digit) {
    const bool placed = pattern_.placed_minus || pattern_.placed_plus;
    const std::size_t at = after_digit ? 1 : 0;
    if ((after_digit ? pattern_.anchored_sign : placed) && at < rest_.size() &&
        (rest_[at] == '-' || rest_[at] == '+')) {
      sign_ = rest_[at];
      rest_.remove_prefix(at);
    }
  }

  const NumberPattern& pattern_;
  Text rest_;
  char sign_ = ' ';
  std::string number_;
  int digits_ = 0;
  int fraction_ = 0;
  bool past_point_ = false;
};

}  // namespace

void add_number_patterns(Registry& registry) {
  for (const TypeId type : {kInt4, kInt8, kNumeric}) {
    registry.function(
        "to_char", {type, kText}, kText, [](const Call& call, Value value, Text pattern) {
          const Value number =
              cast_value(value, call.args[0].type, kNumeric, CastContext::kExplicit, call.context);
          return print_exact(number, NumberPattern(pattern), call.arena());
        });
  }
  registry.function("to_char", {kFloat4, kText}, kText, [](double value, Text pattern) {
    return print_float(static_cast<float>(value), NumberPattern(pattern));
  });
  registry.function("to_char", {kFloat8, kText}, kText, [](double value, Text pattern) {
    return print_float(value, NumberPattern(pattern));
  });
  registry.function(
      "to_number", {kText, kText}, kNumeric, [](const Call& call, Text text, Text pattern) {
        return pattern.empty() ? Value::null()
                               : NumberReader(NumberPattern(pattern), text).read(call.arena());
      });
}

}  // namespace baton::types
