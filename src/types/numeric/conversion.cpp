// Numerics to and from text, the protocol's binary form, floats, hashes and keys.

#include <charconv>
#include <cmath>
#include <optional>

#include "types/numeric/decimal.h"
#include "types/ordering.h"
#include "types/scan.h"

namespace baton::types::numeric {
namespace {

enum WireSign : std::uint16_t {
  kWirePositive = 0,
  kWireNegative = 0x4000,
  kWireNaN = 0xC000,
  kWireInfinity = 0xD000,
  kWireMinusInfinity = 0xF000,
};

// A sign, up to 18 digits and a point, which is nearly all real input.
std::optional<Value> parse_short(std::string_view text) {
  const bool negative = take(text, '-');
  if (text.empty() || text.size() > 18 || text == ".") {
    return std::nullopt;
  }
  std::int64_t mantissa = 0;
  const char* point = nullptr;
  for (const char& c : text) {
    if (is_digit(c)) {
      mantissa = mantissa * 10 + (c - '0');
    } else if (c == '.' && point == nullptr) {
      point = &c;
    } else {
      return std::nullopt;
    }
  }
  return Value::of_decimal(negative ? -mantissa : mantissa,
                           point == nullptr ? 0 : &text.back() - point);
}

// Takes "e-12" from the front, if it is there. Nothing if it is malformed.
std::optional<std::int64_t> take_exponent(std::string_view& text) {
  if (!take(text, 'e') && !take(text, 'E')) {
    return 0;
  }
  const bool negative = take_sign(text);
  const std::string_view digits = take_digits(text);
  std::int32_t exponent = 0;
  if (digits.empty()) {
    return std::nullopt;
  }
  if (!parse_whole(digits, &exponent) || exponent >= INT32_MAX / 2) {
    throw_overflow();
  }
  return negative ? -exponent : exponent;
}

bool is_short(Value value) { return !value.has_bytes() && value.scale() <= 18; }

void append_wide_text(Value value, std::string& out) {
  if (!is_finite(value)) {
    out += is_nan(value) ? "NaN" : (sign(value) < 0 ? "-Infinity" : "Infinity");
    return;
  }
  Digits digits = Digits::of(value);
  digits.text.insert(0, std::max(-digits.exponent(), 0), '0');
  if (digits.scale > 0) {
    digits.text.insert(digits.text.size() - digits.scale, 1, '.');
  }
  out.append(digits.negative ? "-" : "").append(digits.text);
}

}  // namespace

Value parse(std::string_view text, Arena& arena) {
  if (const auto value = parse_short(text)) {
    return *value;
  }
  std::string_view rest = trim_spaces(text);
  if (equals_ignoring_case(rest, "nan")) {
    return nan();
  }
  const bool negative = take_sign(rest);
  if (equals_ignoring_case(rest, "infinity") || equals_ignoring_case(rest, "inf")) {
    return infinity(negative);
  }
  std::string digits(take_digits(rest));
  const std::string_view fraction = take(rest, '.') ? take_digits(rest) : "";
  digits += fraction;
  const auto exponent = take_exponent(rest);
  if (digits.empty() || !exponent || !rest.empty()) {
    throw_invalid_text("numeric", text);
  }
  digits.erase(0, digits.find_first_not_of('0'));
  const std::int64_t scale = std::ssize(fraction) - *exponent;
  if (scale > kMaxScale || (!digits.empty() && std::ssize(digits) - scale > kMaxIntegerDigits)) {
    throw_overflow();
  }
  const auto kept_scale = static_cast<int>(std::max<std::int64_t>(scale, 0));
  if (digits.empty()) {
    return Value::of_decimal(0, kept_scale);
  }
  const Decimal parsed{mpz_class(digits, 10) * (negative ? -1 : 1), static_cast<int>(scale)};
  return parsed.rescaled(kept_scale).to_value(arena);
}

char* write_short_text(Value value, char* to) {
  if (!is_short(value)) {
    return nullptr;
  }
  const std::uint64_t digits = magnitude(value.as_int());
  if (value.scale() == 2) {  // Money, with a division that the compiler can make cheap.
    to = write_magnitude(to, digits / 100, value.as_int() < 0);
    *to = '.';
    return write_two_digits(to + 1, digits % 100);
  }
  const std::uint64_t unit = kPowersOfTen[value.scale()];
  to = write_magnitude(to, digits / unit, value.as_int() < 0);
  *to = '.';
  return unit == 1 ? to : write_digits(to + 1, digits % unit, static_cast<int>(value.scale()));
}

void append_text(Value value, std::string& out) {
  if (is_short(value)) {
    append_short(out, [&](char* to) { return write_short_text(value, to); });
  } else {
    append_wide_text(value, out);
  }
}

Value from_binary(std::string_view bytes, Arena& arena) {
  BinaryInput in(bytes);
  const int groups = in.read<std::uint16_t>();
  const int weight = in.read<std::int16_t>();
  const auto wire_sign = in.read<std::uint16_t>();
  const int scale = in.read<std::uint16_t>();
  std::string digits = "0";
  for (int i = 0; i < groups; ++i) {
    const auto group = in.read<std::uint16_t>();
    if (group > 9999) {
      throw_invalid_binary("invalid digit in external \"numeric\" value");
    }
    fmt::format_to(std::back_inserter(digits), "{:04}", group);
  }
  in.finish();
  if (wire_sign == kWireNaN) {
    return nan();
  }
  if (wire_sign == kWireInfinity || wire_sign == kWireMinusInfinity) {
    return infinity(wire_sign == kWireMinusInfinity);
  }
  if (wire_sign != kWirePositive && wire_sign != kWireNegative) {
    throw_invalid_binary("invalid sign in external \"numeric\" value");
  }
  if (scale > kMaxScale) {
    throw_invalid_binary("invalid scale in external \"numeric\" value");
  }
  const Decimal exact{mpz_class(digits, 10) * (wire_sign == kWireNegative ? -1 : 1),
                      4 * (groups - 1 - weight)};
  return exact.rescaled(scale, Rounding::kTowardZero).to_value(arena);
}

void append_binary(Value value, std::string& out) {
  const auto append_header = [&](int groups, int weight, WireSign wire_sign) {
    for (const int field : {groups, weight, int{wire_sign}, scale_of(value)}) {
      append_big_endian(static_cast<std::uint16_t>(field), out);
    }
  };
  if (!is_finite(value)) {
    append_header(
        0, 0, is_nan(value) ? kWireNaN : (sign(value) < 0 ? kWireMinusInfinity : kWireInfinity));
    return;
  }
  const Digits digits = Digits::of(value);
  const int first = digits.weight();
  const int last =
      digits.text.empty()
          ? first + 1
          : floor_div(digits.exponent() - static_cast<int>(digits.text.find_last_not_of('0')), 4);
  append_header(first - last + 1, first, digits.negative ? kWireNegative : kWirePositive);
  for (int weight = first; weight >= last; --weight) {
    append_big_endian(static_cast<std::uint16_t>(digits.group(weight)), out);
  }
}

Value from_double(double value, int significant_digits, Arena& arena) {
  if (!std::isfinite(value)) {
    return std::isnan(value) ? nan() : infinity(value < 0);
  }
  return parse(fmt::format("{:.{}g}", value, significant_digits), arena);
}

double to_double(Value value) {
  // Both operands are exact here, so their quotient is correctly rounded.
  if (is_short(value) && magnitude(value.as_int()) < (1ULL << 53)) {
    return static_cast<double>(value.as_int()) / static_cast<double>(kPowersOfTen[value.scale()]);
  }
  std::string text;
  append_text(value, text);
  double result = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), result).ec != std::errc{}) {
    throw SqlError(sqlstate::kNumericValueOutOfRange,
                   "\"{}\" is out of range for type double precision", text);
  }
  return result;
}

std::uint64_t hash(Value value) {
  if (value.has_bytes()) {
    Arena arena;
    const Value trimmed = trim_scale(value, arena);
    return trimmed.has_bytes() ? hash_bytes(trimmed.as_bytes()) : hash(trimmed);
  }
  std::int64_t mantissa = value.as_int();
  std::uint32_t scale = value.scale();
  for (; scale > 0 && mantissa % 10 == 0; --scale) {
    mantissa /= 10;
  }
  return hash_int(mantissa) + scale;
}

// A class byte; for a finite value other than zero, its exponent and its digits in pairs, both
// mirrored if it is negative; then the only zero byte.
void append_key(Value value, std::string& out) {
  constexpr int kZeroClass = 3;
  constexpr int kExponentBias = 1 << 20;
  out.push_back(static_cast<char>(kZeroClass +
                                  (is_nan(value) ? 3 : sign(value) * (is_finite(value) ? 1 : 2))));
  if (is_finite(value) && sign(value) != 0) {
    Digits digits = Digits::of(value);
    const int exponent = kExponentBias + (digits.negative ? -digits.exponent() : digits.exponent());
    for (const int shift : {14, 7, 0}) {
      out.push_back(static_cast<char>(0x80 | (exponent >> shift)));
    }
    digits.text.erase(digits.text.find_last_not_of('0') + 1);
    digits.text.append(digits.text.size() % 2, '0');
    for (std::size_t i = 0; i < digits.text.size(); i += 2) {
      const int pair = (digits.text[i] - '0') * 10 + (digits.text[i + 1] - '0');
      out.push_back(static_cast<char>(digits.negative ? 100 - pair : 1 + pair));
    }
    out.append(digits.negative ? 1 : 0, '\xFF');
  }
  out.push_back('\0');
}

}  // namespace baton::types::numeric
