// Exact decimal arithmetic, with PostgreSQL's result scales and rounding (half away from zero).
//
// Invariant: a finite value whose mantissa fits in an int64 (other than its minimum) is always
// inline, as Value::of_decimal. Only larger ones, NaN and the infinities have bytes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "types/scan.h"
#include "types/type.h"
#include "types/value.h"

namespace baton::types::numeric {

inline constexpr int kMaxScale = 16383;
inline constexpr int kMaxIntegerDigits = 131072;

Value nan();
Value infinity(bool negative);
bool is_nan(Value value);
bool is_finite(Value value);
int sign(Value value);  // NaN counts as positive.
int scale_of(Value value);

Value from_int128(__int128_t mantissa, int scale, Arena& arena);
inline Value from_int(std::int64_t value, Arena& arena) {
  return value != INT64_MIN ? Value::of_decimal(value, 0) : from_int128(value, 0, arena);
}
Value from_double(double value, int significant_digits, Arena& arena);
double to_double(Value value);
// Rounds. Throws 22003, naming `target`, outside the range of an int64.
std::int64_t to_int(Value value, std::string_view target);

Value parse(std::string_view text, Arena& arena);
void append_text(Value value, std::string& out);
char* write_short_text(Value value, char* to);  // As a ShortWriter in io.h does.
Value from_binary(std::string_view bytes, Arena& arena);
void append_binary(Value value, std::string& out);

// Brings two inline values to the larger of their scales. False, with neither changed, if either
// has bytes or would overflow.
inline bool align(Value& left, Value& right) {
  if (left.has_bytes() || right.has_bytes()) {
    return false;
  }
  const std::uint32_t scale = std::max(left.scale(), right.scale());
  const auto raise = [scale](Value& value) {
    const std::uint32_t extra = scale - value.scale();
    std::int64_t mantissa = 0;
    const bool fits = extra < kPowersOfTen.size() &&
                      !__builtin_mul_overflow(value.as_int(), kPowersOfTen[extra], &mantissa);
    value = fits ? Value::of_decimal(mantissa, scale) : value;
    return fits;
  };
  return left.scale() == right.scale() || (left.scale() < scale ? raise(left) : raise(right));
}

Value add_slowly(Value left, Value right, Arena& arena);
inline Value add(Value left, Value right, Arena& arena) {
  std::int64_t sum = 0;
  if (align(left, right) && !__builtin_add_overflow(left.as_int(), right.as_int(), &sum) &&
      sum != INT64_MIN) {
    return Value::of_decimal(sum, left.scale());
  }
  return add_slowly(left, right, arena);
}
Value negate_slowly(Value value, Arena& arena);
inline Value negate(Value value, Arena& arena) {
  return value.has_bytes() ? negate_slowly(value, arena)
                           : Value::of_decimal(-value.as_int(), value.scale());
}
inline Value subtract(Value left, Value right, Arena& arena) {
  return add(left, negate(right, arena), arena);
}
Value multiply_slowly(Value left, Value right, Arena& arena);
inline Value multiply(Value left, Value right, Arena& arena) {
  std::int64_t product = 0;
  if (!left.has_bytes() && !right.has_bytes() && left.scale() + right.scale() <= kMaxScale &&
      !__builtin_mul_overflow(left.as_int(), right.as_int(), &product) && product != INT64_MIN) {
    return Value::of_decimal(product, left.scale() + right.scale());
  }
  return multiply_slowly(left, right, arena);
}

// For the steps of a formula, which may have up to twice the digits that a numeric can. They never
// overflow, and only the division rounds. The first two give NaN unless both are finite. The last
// step is limited(), which throws 22003, or sqrt_to_scale().
Value add_unlimited(Value left, Value right, Arena& arena);
Value multiply_unlimited(Value left, Value right, Arena& arena);
Value divide_unlimited(Value left, Value right, Arena& arena);
Value limited(Value value, Arena& arena);

Value divide(Value left, Value right, Arena& arena);
Value divide_truncating(Value left, Value right, Arena& arena);
Value modulo(Value left, Value right, Arena& arena);

enum class Rounding : std::uint8_t { kNearest, kTowardZero, kDown, kUp };
// To `scale` digits after the point, which may be negative.
Value round(Value value, int scale, Rounding rounding, Arena& arena);
Value trim_scale(Value value, Arena& arena);
// Rounds to numeric(p,s). Throws 22003 if the value does not fit.
Value apply_typmod(Value value, std::int32_t typmod, Arena& arena);

Value sqrt(Value value, Arena& arena);
Value sqrt_to_scale(Value value, int scale, Arena& arena);
Value exp(Value value, Arena& arena);
Value ln(Value value, Arena& arena);
Value log(Value base, Value value, Arena& arena);
Value power(Value base, Value exponent, Arena& arena);

// NaN equals itself and is above everything else.
int compare_slowly(Value left, Value right);
inline int compare(Value left, Value right) {
  if (align(left, right)) {
    return three_way(left.as_int(), right.as_int());
  }
  return compare_slowly(left, right);
}
std::uint64_t hash(Value value);
void append_key(Value value, std::string& out);

}  // namespace baton::types::numeric
