#include "sql/exec/sort_keys.h"

#include <algorithm>
#include <array>

#include "types/numeric.h"
#include "types/scan.h"

namespace baton::sql::exec {

// Shorter than an index's key, so that an amount of money fits in a SortEntry. One byte orders by
// sign and exponent, and is never 0 or 255. Then come the digits in pairs, and a zero. All of a
// negative number's bytes are those of its magnitude, inverted.
void SortKeys::append_numeric(Value value, bool descending, PackBuffer& out) {
  namespace numeric = types::numeric;
  constexpr int kZero = 128;
  constexpr int kExponentsInByte = 120;
  constexpr int kInfinity = kZero + kExponentsInByte + 3;

  const int sign =
      value.has_bytes() ? numeric::sign(value) : (value.as_int() > 0) - (value.as_int() < 0);
  const char flip = (sign < 0) != descending ? '\xFF' : '\0';
  if (sign == 0 || (value.has_bytes() && !numeric::is_finite(value))) {
    const int head = sign == 0 ? kZero : kInfinity + (numeric::is_nan(value) ? 1 : 0);
    out.commit(packing::put(out.reserve(1), static_cast<char>(head ^ flip)));
    return;
  }
  std::array<char, types::kShortTextBytes> buffer;
  std::string_view digits(
      buffer.data(),
      types::write_int(buffer.data(), value.has_bytes() ? 0 : std::abs(value.as_int())));
  if (value.has_bytes()) {
    scratch_.clear();
    numeric::append_text(value, scratch_);
    std::erase(scratch_, '.');
    digits = std::string_view(scratch_).substr(scratch_.find_first_not_of("-0"));
  }
  const int exponent =
      static_cast<int>(digits.size()) - numeric::scale_of(value) + kExponentsInByte / 2;
  digits = digits.substr(0, digits.find_last_not_of('0') + 1);

  char* const start = out.reserve(digits.size() / 2 + 8);
  char* to = start;
  *to++ = static_cast<char>(kZero + 1 + std::clamp(exponent, 0, kExponentsInByte));
  if (exponent <= 0 || exponent >= kExponentsInByte) {
    to = packing::put(to, __builtin_bswap32(exponent + (1 << 20)));
  }
  for (std::size_t i = 0; i < digits.size(); i += 2) {
    *to++ = static_cast<char>(1 + (digits[i] - '0') * 10 +
                              (i + 1 < digits.size() ? digits[i + 1] - '0' : 0));
  }
  *to++ = '\0';
  std::for_each(start, to, [flip](char& byte) { byte = static_cast<char>(byte ^ flip); });
  out.commit(to);
}

}  // namespace baton::sql::exec
