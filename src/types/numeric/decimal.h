// The forms of a numeric that does not fit inline, and the ways between them.
//
// Its bytes, which are also on disk: a Form, a 16-bit scale, then the mantissa's magnitude with
// its lowest byte first and no zero byte last.
#pragma once

#include <gmpxx.h>

#include <optional>
#include <string>

#include "types/numeric.h"

namespace baton::types::numeric {

enum class Form : char { kPositive, kNegative, kNaN, kInfinity, kMinusInfinity };

// The most digits after the point that a division or a function chooses by itself.
inline constexpr int kMaxChosenScale = 1000;
inline constexpr int kMinSignificantDigits = 16;

[[noreturn]] void throw_overflow();

std::string_view encode_wide(__int128_t mantissa, int scale, Arena& arena);
// Of a finite value that has bytes. None unless it is well within 128 bits.
std::optional<__int128_t> wide_mantissa(Value value);
// Inline if it fits. Otherwise the value points at `bytes`.
Value decode(std::string_view bytes);

mpz_class power_of_ten(int exponent);
mpz_class divide_rounding(const mpz_class& dividend, const mpz_class& divisor, Rounding rounding);

// A finite value, for arithmetic.
struct Decimal {
  static Decimal of(Value value);
  Value to_value(Arena& arena) const;  // Throws 22003 beyond the limits of numeric.
  Value to_unlimited_value(Arena& arena) const;

  // A negative scale rounds to tens, hundreds and so on, and gives a scale of zero.
  Decimal rescaled(int new_scale, Rounding rounding = Rounding::kNearest) const;

  mpz_class mantissa;
  int scale = 0;
};

// A finite value, for printing and sizing.
struct Digits {
  static Digits of(Value value);

  // The power of ten of the first digit.
  int exponent() const { return static_cast<int>(text.size()) - scale - 1; }
  // The same for the first group of four digits, in powers of 10,000. Zero for zero.
  int weight() const;
  // The digits that are multiplied by 10,000 to the power `weight`.
  int group(int weight) const;

  bool negative = false;
  std::string text;  // The mantissa without leading zeros: empty for zero.
  int scale = 0;
};

}  // namespace baton::types::numeric
