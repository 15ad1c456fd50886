// Roots, powers and logarithms. MPFR computes them with digits to spare, and the result is
// rounded to the scale that PostgreSQL would choose.
#include <mpfr.h>

#include <algorithm>
#include <cmath>

#include "runtime/task.h"
#include "types/numeric/decimal.h"
#include "types/scan.h"

namespace baton::types::numeric {
namespace {

constexpr double kMaxNaturalExponent = 6000;
constexpr Value kOne = Value::of_int(1);

class Real {
 public:
  // A logarithm depends on few of its argument's whole digits, however many there are.
  enum class Keep : bool { kAllDigits, kFraction };

  Real(Value value, int digits, Keep keep = Keep::kAllDigits) {
    runtime::yield_point();
    const Decimal decimal = Decimal::of(value);
    const int own_digits = keep == Keep::kFraction
                               ? decimal.scale
                               : static_cast<int>(mpz_sizeinbase(decimal.mantissa.get_mpz_t(), 10));
    mpfr_init2(real_, 4 * (digits + own_digits) + 128);
    mpfr_set_z(real_, decimal.mantissa.get_mpz_t(), MPFR_RNDN);
    mpfr_div_z(real_, real_, power_of_ten(decimal.scale).get_mpz_t(), MPFR_RNDN);
  }
  Real(const Real&) = delete;
  Real& operator=(const Real&) = delete;
  ~Real() {
    mpfr_clear(real_);
    mpfr_free_cache2(MPFR_FREE_LOCAL_CACHE);
  }

  Real& apply(int (*function)(mpfr_ptr, mpfr_srcptr, mpfr_rnd_t)) {
    function(real_, real_, MPFR_RNDN);
    return *this;
  }
  Real& apply(int (*function)(mpfr_ptr, mpfr_srcptr, mpfr_srcptr, mpfr_rnd_t), const Real& other) {
    function(real_, real_, other.real_, MPFR_RNDN);
    return *this;
  }

  double to_double() const { return mpfr_get_d(real_, MPFR_RNDN); }
  Value to_value(int scale, Arena& arena) {
    mpfr_mul_z(real_, real_, power_of_ten(scale).get_mpz_t(), MPFR_RNDN);
    mpfr_round(real_, real_);
    Decimal result{0, scale};
    mpfr_get_z(result.mantissa.get_mpz_t(), real_, MPFR_RNDN);
    return result.to_value(arena);
  }

 private:
  mpfr_t real_;
};

using enum Real::Keep;

// For a result whose first digit has the power of ten `exponent`.
int result_scale(int exponent, Value first, Value second = kOne) {
  return std::min(std::max({kMinSignificantDigits - exponent, scale_of(first), scale_of(second)}),
                  kMaxChosenScale);
}

// Roughly the power of ten of the first digit of ln(value).
int ln_exponent(Value value, Arena& arena) {
  if (compare(value, Value::of_decimal(9, 1)) >= 0 &&
      compare(value, Value::of_decimal(11, 1)) <= 0) {
    const Value distance = subtract(value, kOne, arena);
    return sign(distance) == 0 ? 0 : Digits::of(distance).exponent();
  }
  return static_cast<int>(
      std::log10(std::fabs(Real(value, 0, kFraction).apply(mpfr_log).to_double())));
}

void check_logarithm_argument(Value value) {
  if (sign(value) <= 0) {
    throw SqlError(sqlstate::kInvalidArgumentForLogarithm, "cannot take logarithm of {}",
                   sign(value) == 0 ? "zero" : "a negative number");
  }
}

[[noreturn]] void throw_bad_power(std::string_view message) {
  throw SqlError(sqlstate::kInvalidArgumentForPowerFunction, "{}", message);
}

// One operand is not finite, and the result is as it is for floats.
Value special_power(Value base, Value exponent, Arena& arena) {
  return from_double(std::pow(to_double(base), to_double(exponent)), 1, arena);
}

}  // namespace

Value sqrt_to_scale(Value value, int scale, Arena& arena) {
  // In integers, since a root that ends in 5 one digit further on must round up.
  const mpz_class radicand = Decimal::of(value).rescaled(2 * (scale + 1), Rounding::kDown).mantissa;
  return Decimal{::sqrt(radicand), scale + 1}.rescaled(scale).to_value(arena);
}

Value sqrt(Value value, Arena& arena) {
  if (sign(value) < 0) {
    throw_bad_power("cannot take square root of a negative number");
  }
  if (!is_finite(value)) {
    return value;
  }
  return sqrt_to_scale(value, result_scale(2 * Digits::of(value).weight() + 1, value), arena);
}

Value exp(Value value, Arena& arena) {
  if (!is_finite(value)) {
    return sign(value) < 0 ? Value::of_int(0) : value;
  }
  const double estimate = Real(value, 0).to_double();
  if (estimate >= kMaxNaturalExponent) {
    throw_overflow();
  }
  const auto exponent = static_cast<int>(std::max(estimate, -kMaxNaturalExponent) * M_LOG10E);
  const int scale = result_scale(exponent, value);
  return Real(value, scale + std::max(exponent, 0)).apply(mpfr_exp).to_value(scale, arena);
}

Value ln(Value value, Arena& arena) {
  check_logarithm_argument(value);
  if (!is_finite(value)) {
    return value;
  }
  const int scale = result_scale(ln_exponent(value, arena), value);
  return Real(value, scale, kFraction).apply(mpfr_log).to_value(scale, arena);
}

Value log(Value base, Value value, Arena& arena) {
  if (is_nan(base) || is_nan(value)) {
    return nan();
  }
  check_logarithm_argument(base);
  check_logarithm_argument(value);
  if (!is_finite(base) || !is_finite(value)) {
    return is_finite(base) ? value : (is_finite(value) ? Value::of_int(0) : nan());
  }
  if (compare(base, kOne) == 0) {
    throw_division_by_zero();
  }
  const int exponent = ln_exponent(value, arena) - ln_exponent(base, arena);
  const int scale = result_scale(exponent, base, value);
  const int digits = scale + std::max(exponent, 0);
  return Real(value, digits, kFraction)
      .apply(mpfr_log)
      .apply(mpfr_div, Real(base, digits, kFraction).apply(mpfr_log))
      .to_value(scale, arena);
}

Value power(Value base, Value exponent, Arena& arena) {
  const bool whole = compare(round(exponent, 0, Rounding::kTowardZero, arena), exponent) == 0;
  if (sign(base) == 0 && sign(exponent) < 0) {
    throw_bad_power("zero raised to a negative power is undefined");
  }
  if (sign(base) < 0 && !whole) {
    throw_bad_power("a negative number raised to a non-integer power yields a complex result");
  }
  if (!is_finite(base) || !is_finite(exponent)) {
    return special_power(base, exponent, arena);
  }
  const Real rough_exponent(exponent, 0);
  const bool small_whole = whole && std::fabs(rough_exponent.to_double()) <= INT32_MAX;
  const double result_digits = sign(base) == 0 ? 0
                                               : Real(base, 0, kFraction)
                                                     .apply(mpfr_abs)
                                                     .apply(mpfr_log10)
                                                     .apply(mpfr_mul, rough_exponent)
                                                     .to_double();
  if (result_digits > (small_whole ? kMaxIntegerDigits : kMaxNaturalExponent * M_LOG10E)) {
    throw_overflow();
  }
  const auto first_digit = static_cast<int>(std::max(result_digits, -2.0 * kMaxChosenScale));
  const int scale = small_whole ? result_scale(0, base) : result_scale(first_digit, base, exponent);
  // A small whole power may end exactly in a 5, which binary fractions could round either way.
  if (const double count = rough_exponent.to_double();
      whole && count >= 0 && count * scale_of(base) <= 4 * kMaxChosenScale && count <= 4096) {
    Decimal exact{0, scale_of(base) * static_cast<int>(count)};
    mpz_pow_ui(exact.mantissa.get_mpz_t(), Decimal::of(base).mantissa.get_mpz_t(),
               static_cast<unsigned>(count));
    return exact.rescaled(scale).to_value(arena);
  }
  const int digits = scale + std::max(first_digit, 0);
  return Real(base, digits).apply(mpfr_pow, Real(exponent, digits)).to_value(scale, arena);
}

}  // namespace baton::types::numeric
