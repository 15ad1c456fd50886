#include "types/numeric/decimal.h"

#include "runtime/task.h"
#include "types/scan.h"

namespace baton::types::numeric {
namespace {

constexpr std::size_t kHeaderBytes = 3;

Form form_of(Value value) { return static_cast<Form>(value.as_bytes()[0]); }

char* start_bytes(bool negative, int scale, std::size_t magnitude_bytes, Arena& arena) {
  char* bytes = arena.allocate(kHeaderBytes + magnitude_bytes);
  store(bytes, negative ? Form::kNegative : Form::kPositive);
  store(bytes + 1, static_cast<std::uint16_t>(scale));
  return bytes;
}

template <Form kForm>
Value special() {
  static constexpr char kBytes[kHeaderBytes] = {static_cast<char>(kForm), 0, 0};
  return Value::of_bytes({kBytes, kHeaderBytes});
}

}  // namespace

Value nan() { return special<Form::kNaN>(); }

Value infinity(bool negative) {
  return negative ? special<Form::kMinusInfinity>() : special<Form::kInfinity>();
}

bool is_nan(Value value) { return value.has_bytes() && form_of(value) == Form::kNaN; }

bool is_finite(Value value) { return !value.has_bytes() || form_of(value) <= Form::kNegative; }

int sign(Value value) {
  if (!value.has_bytes()) {
    return three_way<std::int64_t>(value.as_int(), 0);
  }
  return form_of(value) == Form::kNegative || form_of(value) == Form::kMinusInfinity ? -1 : 1;
}

int scale_of(Value value) {
  return value.has_bytes() ? load<std::uint16_t>(value.as_bytes().data() + 1)
                           : static_cast<int>(value.scale());
}

void throw_overflow() {
  throw SqlError(sqlstate::kNumericValueOutOfRange, "value overflows numeric format");
}

std::string_view encode_wide(__int128_t mantissa, int scale, Arena& arena) {
  const __uint128_t bits = mantissa < 0 ? 0 - static_cast<__uint128_t>(mantissa) : mantissa;
  char* bytes = start_bytes(mantissa < 0, scale, sizeof bits, arena);
  store(bytes + kHeaderBytes, bits);
  std::size_t size = kHeaderBytes + sizeof bits;
  while (size > kHeaderBytes && bytes[size - 1] == 0) {
    --size;
  }
  return {bytes, size};
}

std::optional<__int128_t> wide_mantissa(Value value) {
  const std::string_view bytes = value.as_bytes().substr(kHeaderBytes);
  __int128_t mantissa = 0;
  if (bytes.size() >= sizeof mantissa) {
    return std::nullopt;
  }
  std::memcpy(&mantissa, bytes.data(), bytes.size());
  return mantissa * sign(value);
}

Value decode(std::string_view bytes) {
  const Value wide = Value::of_bytes(bytes);
  std::int64_t word = 0;
  if (!is_finite(wide) || bytes.size() > kHeaderBytes + sizeof word) {
    return wide;
  }
  std::memcpy(&word, bytes.data() + kHeaderBytes, bytes.size() - kHeaderBytes);
  return word < 0 ? wide : Value::of_decimal(word * sign(wide), scale_of(wide));
}

Value from_int128(__int128_t mantissa, int scale, Arena& arena) {
  if (mantissa > INT64_MIN && mantissa <= INT64_MAX) {
    return Value::of_decimal(static_cast<std::int64_t>(mantissa), scale);
  }
  return Value::of_bytes(encode_wide(mantissa, scale, arena));
}

mpz_class power_of_ten(int exponent) {
  mpz_class power;
  mpz_ui_pow_ui(power.get_mpz_t(), 10, exponent);
  return power;
}

mpz_class divide_rounding(const mpz_class& dividend, const mpz_class& divisor, Rounding rounding) {
  mpz_class quotient;
  mpz_class remainder;
  mpz_tdiv_qr(quotient.get_mpz_t(), remainder.get_mpz_t(), dividend.get_mpz_t(),
              divisor.get_mpz_t());
  const int direction = sgn(remainder) * sgn(divisor);
  const bool away = rounding == Rounding::kNearest ? 2 * abs(remainder) >= abs(divisor)
                    : rounding == Rounding::kUp    ? direction > 0
                                                   : rounding == Rounding::kDown && direction < 0;
  return away ? mpz_class(quotient + direction) : quotient;
}

Decimal Decimal::of(Value value) {
  if (!value.has_bytes()) {
    return {mpz_class(value.as_int()), scale_of(value)};
  }
  const std::string_view bytes = value.as_bytes().substr(kHeaderBytes);
  Decimal result{0, scale_of(value)};
  mpz_import(result.mantissa.get_mpz_t(), bytes.size(), -1, 1, 0, 0, bytes.data());
  result.mantissa *= sign(value);
  return result;
}

Value Decimal::to_value(Arena& arena) const {
  const int most_digits = kMaxIntegerDigits + scale;
  if (scale > kMaxScale ||
      (mpz_sizeinbase(mantissa.get_mpz_t(), 10) > static_cast<std::size_t>(most_digits) &&
       abs(mantissa) >= power_of_ten(most_digits))) {
    throw_overflow();
  }
  return to_unlimited_value(arena);
}

Value Decimal::to_unlimited_value(Arena& arena) const {
  runtime::yield_point();  // Whatever led here may have taken milliseconds.
  if (mantissa.fits_slong_p()) {
    return from_int128(mantissa.get_si(), scale, arena);
  }
  const std::size_t size = mpz_sizeinbase(mantissa.get_mpz_t(), 256);
  char* bytes = start_bytes(mantissa < 0, scale, size, arena);
  mpz_export(bytes + kHeaderBytes, nullptr, -1, 1, 0, 0, mantissa.get_mpz_t());
  return Value::of_bytes({bytes, kHeaderBytes + size});
}

Decimal Decimal::rescaled(int new_scale, Rounding rounding) const {
  if (new_scale >= scale && new_scale >= 0) {
    return {mantissa * power_of_ten(new_scale - scale), new_scale};
  }
  const mpz_class rounded = divide_rounding(mantissa, power_of_ten(scale - new_scale), rounding);
  return new_scale >= 0 ? Decimal{rounded, new_scale}
                        : Decimal{rounded * power_of_ten(-new_scale), 0};
}

Digits Digits::of(Value value) {
  Digits digits{.negative = sign(value) < 0, .scale = scale_of(value)};
  if (value.has_bytes()) {
    digits.text = mpz_class(abs(Decimal::of(value).mantissa)).get_str();
  } else if (value.as_int() != 0) {
    append_int(std::abs(value.as_int()), digits.text);
  }
  return digits;
}

int Digits::weight() const { return text.empty() ? 0 : floor_div(exponent(), 4); }

int Digits::group(int weight) const {
  int result = 0;
  for (int power = 4 * weight + 3; power >= 4 * weight; --power) {
    const int index = exponent() - power;
    const bool present = index >= 0 && index < static_cast<int>(text.size());
    result = result * 10 + (present ? text[index] - '0' : 0);
  }
  return result;
}

}  // namespace baton::types::numeric
