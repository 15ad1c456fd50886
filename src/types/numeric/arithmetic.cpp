// Each operation tries 128-bit integers first, and GMP when they would overflow.
#include <algorithm>
#include <optional>

#include "types/numeric/decimal.h"
#include "types/scan.h"

namespace baton::types::numeric {
namespace {

using Wide = __int128_t;

// The mantissa of a finite value with `extra` more digits after the point. If that is up to 18, two
// such can be added.
std::optional<Wide> widen(Value value, int extra) {
  if (value.has_bytes()) {
    std::optional<Wide> wide = extra <= 18 ? wide_mantissa(value) : std::nullopt;
    Wide doubled = 0;
    const bool fits =
        wide && !__builtin_mul_overflow(*wide, Wide{2 * kPowersOfTen[extra]}, &doubled);
    return fits ? std::optional(doubled / 2) : std::nullopt;
  }
  if (extra > 36) {
    return std::nullopt;
  }
  const int first = std::min(extra, 18);
  Wide wide = Wide{value.as_int()} * kPowersOfTen[first];
  if (extra > first && __builtin_mul_overflow(wide, Wide{kPowersOfTen[extra - first]}, &wide)) {
    return std::nullopt;
  }
  return wide;
}

// Calls `combine` with the two mantissas at the larger of their scales, and that scale.
template <typename Combine>
auto with_aligned(Value left, Value right, Combine combine) {
  const int scale = std::max(scale_of(left), scale_of(right));
  if (scale - std::min(scale_of(left), scale_of(right)) <= 18) {
    const auto a = widen(left, scale - scale_of(left));
    const auto b = widen(right, scale - scale_of(right));
    if (a && b) {
      return combine(*a, *b, scale);
    }
  }
  return combine(Decimal::of(left).rescaled(scale).mantissa,
                 Decimal::of(right).rescaled(scale).mantissa, scale);
}

Value make(Wide mantissa, int scale, Arena& arena) { return from_int128(mantissa, scale, arena); }
Value make(const mpz_class& mantissa, int scale, Arena& arena) {
  return Decimal{mantissa, scale}.to_value(arena);
}

// The first group of four digits that is not zero, and its power of 10,000.
struct LeadingGroup {
  int weight = 0;
  int digits = 0;
};

LeadingGroup leading_group(Value value) {
  if (value.has_bytes()) {
    const Digits digits = Digits::of(value);
    return {digits.weight(), digits.group(digits.weight())};
  }
  const std::int64_t magnitude = std::abs(value.as_int());
  if (magnitude == 0) {
    return {};
  }
  const int length = count_digits(magnitude);
  const int weight = floor_div(length - scale_of(value) - 1, 4);
  const int below = scale_of(value) + 4 * weight;  // How many of the mantissa's digits follow it.
  return {weight, static_cast<int>(below >= 0 ? magnitude / kPowersOfTen[below]
                                              : magnitude * kPowersOfTen[-below])};
}

// Enough for sixteen significant digits, estimated from groups of four as PostgreSQL does.
int quotient_scale(Value left, Value right) {
  const LeadingGroup a = leading_group(left);
  const LeadingGroup b = leading_group(right);
  const int weight = a.weight - b.weight - (a.digits <= b.digits ? 1 : 0);
  return std::min(std::max({kMinSignificantDigits - 4 * weight, scale_of(left), scale_of(right)}),
                  kMaxChosenScale);
}

// The quotient when an operand is not finite. Throws for a zero divisor.
std::optional<Value> special_quotient(Value left, Value right) {
  if (is_nan(left) || is_nan(right)) {
    return nan();
  }
  if (sign(right) == 0) {
    throw_division_by_zero();
  }
  if (!is_finite(left)) {
    return is_finite(right) ? infinity(sign(left) != sign(right)) : nan();
  }
  return is_finite(right) ? std::nullopt : std::optional(Value::of_int(0));
}

int special_rank(Value value) { return is_finite(value) ? 0 : (is_nan(value) ? 2 : sign(value)); }

[[noreturn]] void throw_field_overflow(NumericLimits limits, bool infinite) {
  const int digits = limits.precision - limits.scale;
  const std::string rule =
      infinite ? "cannot hold an infinite value"
               : "must round to an absolute value less than " +
                     (digits == 0 ? std::string("1") : fmt::format("10^{}", digits));
  throw SqlError(sqlstate::kNumericValueOutOfRange, "numeric field overflow")
      .with_detail(fmt::format("A field with precision {}, scale {} {}.", limits.precision,
                               limits.scale, rule));
}

}  // namespace

Value add_unlimited(Value left, Value right, Arena& arena) {
  if (!is_finite(left) || !is_finite(right)) {
    return nan();
  }
  return with_aligned(left, right, [&]<typename T>(const T& a, const T& b, int scale) {
    if constexpr (std::is_same_v<T, Wide>) {
      return from_int128(a + b, scale, arena);
    } else {
      return Decimal{a + b, scale}.to_unlimited_value(arena);
    }
  });
}

Value multiply_unlimited(Value left, Value right, Arena& arena) {
  if (!is_finite(left) || !is_finite(right)) {
    return nan();
  }
  const int scale = scale_of(left) + scale_of(right);
  return left.has_bytes() || right.has_bytes()
             ? Decimal{Decimal::of(left).mantissa * Decimal::of(right).mantissa, scale}
                   .to_unlimited_value(arena)
             : from_int128(Wide{left.as_int()} * right.as_int(), scale, arena);
}

Value add_slowly(Value left, Value right, Arena& arena) {
  if (!is_finite(left) || !is_finite(right)) {
    if (is_finite(left) || is_finite(right)) {
      return is_finite(left) ? right : left;
    }
    return left.identical(right) ? left : nan();
  }
  return with_aligned(left, right, [&](const auto& a, const auto& b, int scale) {
    return make(a + b, scale, arena);
  });
}

Value negate_slowly(Value value, Arena& arena) {
  if (!is_finite(value)) {
    return is_nan(value) ? value : infinity(sign(value) > 0);
  }
  return make(-Decimal::of(value).mantissa, scale_of(value), arena);
}

Value multiply_slowly(Value left, Value right, Arena& arena) {
  const int scale = scale_of(left) + scale_of(right);
  if (!left.has_bytes() && !right.has_bytes() && scale <= kMaxScale) {
    return from_int128(Wide{left.as_int()} * right.as_int(), scale, arena);
  }
  if (!is_finite(left) || !is_finite(right)) {
    const int product_sign = sign(left) * sign(right);
    return is_nan(left) || is_nan(right) || product_sign == 0 ? nan() : infinity(product_sign < 0);
  }
  const Decimal product{Decimal::of(left).mantissa * Decimal::of(right).mantissa, scale};
  return product.rescaled(std::min(scale, kMaxScale)).to_value(arena);
}

Value divide_unlimited(Value left, Value right, Arena& arena) {
  if (const auto special = special_quotient(left, right)) {
    return *special;
  }
  const int scale = quotient_scale(left, right);
  const int shift = scale + scale_of(right) - scale_of(left);
  if (const auto dividend = shift >= 0 ? widen(left, shift) : std::nullopt;
      dividend && !right.has_bytes()) {
    return from_int128(round_div<Wide>(*dividend, std::abs(right.as_int())) * sign(right), scale,
                       arena);
  }
  return Decimal{divide_rounding(Decimal::of(left).mantissa * power_of_ten(std::max(shift, 0)),
                                 Decimal::of(right).mantissa * power_of_ten(std::max(-shift, 0)),
                                 Rounding::kNearest),
                 scale}
      .to_unlimited_value(arena);
}

Value limited(Value value, Arena& arena) {
  // A byte holds fewer than three digits.
  const bool is_short = !value.has_bytes() || value.as_bytes().size() * 3 <= kMaxIntegerDigits;
  return is_short && scale_of(value) <= kMaxScale ? value : Decimal::of(value).to_value(arena);
}

Value divide(Value left, Value right, Arena& arena) {
  return limited(divide_unlimited(left, right, arena), arena);
}

Value divide_truncating(Value left, Value right, Arena& arena) {
  if (const auto special = special_quotient(left, right)) {
    return *special;
  }
  return with_aligned(left, right, [&](const auto& a, const auto& b, int /*scale*/) {
    return make(a / b, 0, arena);
  });
}

Value modulo(Value left, Value right, Arena& arena) {
  if (special_quotient(left, right)) {
    return is_finite(left) && !is_nan(right) ? left : nan();
  }
  return with_aligned(left, right, [&](const auto& a, const auto& b, int scale) {
    return make(a % b, scale, arena);
  });
}

Value round(Value value, int scale, Rounding rounding, Arena& arena) {
  const int dropped = scale_of(value) - std::clamp(scale, -kMaxIntegerDigits - 1, kMaxScale);
  if (dropped == 0 || !is_finite(value)) {
    return value;
  }
  scale = scale_of(value) - dropped;
  if (const auto wide = dropped < 0 ? widen(value, -dropped) : std::nullopt) {
    return from_int128(*wide, scale, arena);
  }
  if (value.has_bytes() || scale < 0 || dropped < 0 || dropped > 18) {
    return Decimal::of(value).rescaled(scale, rounding).to_value(arena);
  }
  const std::int64_t unit = kPowersOfTen[dropped];
  const std::int64_t mantissa = value.as_int();
  switch (rounding) {
    case Rounding::kNearest:
      return Value::of_decimal(round_div(mantissa, unit), scale);
    case Rounding::kDown:
      return Value::of_decimal(floor_div(mantissa, unit), scale);
    case Rounding::kUp:
      return Value::of_decimal(-floor_div(-mantissa, unit), scale);
    default:
      return Value::of_decimal(mantissa / unit, scale);
  }
}

Value trim_scale(Value value, Arena& arena) {
  if (!is_finite(value)) {
    return value;
  }
  const Digits digits = Digits::of(value);
  if (digits.text.empty()) {
    return Value::of_int(0);
  }
  const auto zeros = static_cast<int>(digits.text.size() - 1 - digits.text.find_last_not_of('0'));
  return round(value, std::max(digits.scale - zeros, 0), Rounding::kTowardZero, arena);
}

Value apply_typmod(Value value, std::int32_t typmod, Arena& arena) {
  if (typmod < 0) {
    return value;
  }
  const NumericLimits limits = numeric_limits_of(typmod);
  if (!value.has_bytes() && static_cast<int>(value.scale()) == limits.scale &&
      limits.precision <= 18 && std::abs(value.as_int()) < kPowersOfTen[limits.precision]) {
    return value;
  }
  if (!is_finite(value)) {
    return is_nan(value) ? value : (throw_field_overflow(limits, true), value);
  }
  const Value rounded = round(value, limits.scale, Rounding::kNearest, arena);
  if (sign(rounded) != 0 && Digits::of(rounded).exponent() >= limits.precision - limits.scale) {
    throw_field_overflow(limits, false);
  }
  return rounded;
}

std::int64_t to_int(Value value, std::string_view target) {
  if (!is_finite(value)) {
    throw SqlError(sqlstate::kFeatureNotSupported, "cannot convert {} to {}",
                   is_nan(value) ? "NaN" : "infinity", target);
  }
  if (!value.has_bytes() && value.scale() <= 18) {
    return round_div(value.as_int(), kPowersOfTen[value.scale()]);
  }
  const Decimal whole = Decimal::of(value).rescaled(0);
  if (!whole.mantissa.fits_slong_p()) {
    throw_out_of_range(target);
  }
  return whole.mantissa.get_si();
}

int compare_slowly(Value left, Value right) {
  if (!is_finite(left) || !is_finite(right)) {
    return three_way(special_rank(left), special_rank(right));
  }
  return with_aligned(left, right, [](const auto& a, const auto& b, int /*scale*/) {
    return a < b ? -1 : (a > b ? 1 : 0);
  });
}

}  // namespace baton::types::numeric
