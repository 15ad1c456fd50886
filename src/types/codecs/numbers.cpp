#include <cmath>
#include <limits>

#include "types/codecs/codecs.h"
#include "types/numeric.h"

namespace baton::types::codecs {
namespace {

Value read_bool(std::string_view input, Type /*type*/, Context& /*context*/) {
  const std::string word = to_lower(trim_spaces(input));
  static constexpr std::pair<std::string_view, bool> kWords[] = {
      {"true", true},   {"yes", true}, {"on", true},   {"1", true},
      {"false", false}, {"no", false}, {"off", false}, {"0", false}};
  for (const auto& [spelling, value] : kWords) {
    if (!word.empty() && word != "o" && spelling.starts_with(word)) {
      return Value::of_bool(value);
    }
  }
  throw_invalid_text("boolean", input);
}

std::int64_t parse_integer(std::string_view input, TypeId type, std::int64_t least,
                           std::int64_t most) {
  std::string_view rest = trim_spaces(input);
  const bool negative = take_sign(rest);
  std::uint64_t value = 0;
  bool overflow = false;
  bool valid = !rest.empty();
  for (const char c : rest) {
    valid &= is_digit(c);
    overflow |= value > UINT64_MAX / 10 - 1;
    value = value * 10 + static_cast<std::uint8_t>(c - '0');
  }
  if (!valid) {
    throw_invalid_text(type_info(type).sql_name, input);
  }
  if (overflow || value > magnitude(negative ? least : most)) {
    throw SqlError(sqlstate::kNumericValueOutOfRange, "value \"{}\" is out of range for type {}",
                   input, type_info(type).sql_name);
  }
  return static_cast<std::int64_t>(negative ? 0 - value : value);
}

template <typename T>
Value read_integer(std::string_view input, Type type, Context& /*context*/) {
  // An OID may be written as the int4 with the same bits.
  const std::int64_t least = std::numeric_limits<std::make_signed_t<T>>::min();
  return Value::of_int(
      static_cast<T>(parse_integer(input, type.id, least, std::numeric_limits<T>::max())));
}

void write_integer(Value value, const Context& /*context*/, std::string& out) {
  append_int(value.as_int(), out);
}

template <typename T>
constexpr Codec integer_codec() {
  return {read_integer<T>, write_integer, read_big_endian<T>, write_big_endian<T>,
          [](Value value, const Context&, char* to) { return write_int(to, value.as_int()); }};
}

Value read_lsn(std::string_view input, Type /*type*/, Context& /*context*/) {
  const auto halves = split(input, '/');
  std::uint64_t position = 0;
  for (const std::string_view half : halves) {
    std::uint32_t bits = 0;
    const auto [end, error] = std::from_chars(half.begin(), half.end(), bits, 16);
    if (halves.size() != 2 || half.size() > 8 || error != std::errc{} || end != half.end()) {
      throw_invalid_text("pg_lsn", input);
    }
    position = position << 32 | bits;
  }
  return Value::of_int(static_cast<std::int64_t>(position));
}

void write_lsn(Value value, const Context& /*context*/, std::string& out) {
  const auto position = static_cast<std::uint64_t>(value.as_int());
  out += fmt::format("{:X}/{:X}", position >> 32, position & UINT32_MAX);
}

template <typename T>
Value read_float(std::string_view input, Type type, Context& /*context*/) {
  std::string_view text = trim_spaces(input);
  if (!text.starts_with("+-")) {
    take(text, '+');
  }
  T value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc::invalid_argument || end != text.end()) {
    throw_invalid_text(type_info(type.id).sql_name, input);
  }
  if (error != std::errc{}) {
    throw SqlError(sqlstate::kNumericValueOutOfRange, "\"{}\" is out of range for type {}", input,
                   type_info(type.id).sql_name);
  }
  return Value::of_double(value);
}

// PostgreSQL never prints a number that lies exactly halfway between two floats, even where that
// is shortest and reads back the same. Only large whole numbers come to that.
template <typename T>
std::string without_ties(T number) {
  for (int digits = 0;; ++digits) {
    const std::string text = fmt::format("{:.{}e}", number, digits);
    T back = 0;
    long double exact = 0;
    if (parse_whole(text, &back) && back == number && parse_whole(text, &exact) &&
        2 * exact - number != std::nextafter(number, T(exact < number ? -INFINITY : INFINITY))) {
      return text;
    }
  }
}

// The shortest text that reads back the same, laid out as %g would.
template <typename T>
void write_float(Value value, const Context& context, std::string& out) {
  constexpr int kDigits = std::numeric_limits<T>::digits10;
  const auto number = static_cast<T>(value.as_double());
  if (!std::isfinite(number)) {
    out += std::isnan(number) ? "NaN" : (number < 0 ? "-Infinity" : "Infinity");
  } else if (context.extra_float_digits <= 0) {
    out += fmt::format("{:.{}g}", number, std::max(kDigits + context.extra_float_digits, 1));
  } else if (const T size = std::fabs(number); size >= T(kPowersOfTen[kDigits])) {
    out += without_ties(number);
  } else {
    const bool plain = size == 0 || size >= T(1e-4);
    std::array<char, 40> buffer;
    out.append(buffer.data(),
               std::to_chars(buffer.begin(), buffer.end(), number,
                             plain ? std::chars_format::fixed : std::chars_format::scientific)
                   .ptr);
  }
}

template <typename T, typename Bits>
constexpr Codec float_codec() {
  return {read_float<T>, write_float<T>,
          [](std::string_view bytes, Type, Context&) {
            return Value::of_double(std::bit_cast<T>(BinaryInput(bytes).read_last<Bits>()));
          },
          [](Value value, const Context&, std::string& out) {
            append_big_endian(std::bit_cast<Bits>(static_cast<T>(value.as_double())), out);
          }};
}

template <Value (*kRead)(std::string_view, Arena&)>
Value read_numeric(std::string_view input, Type type, Context& context) {
  return numeric::apply_typmod(kRead(input, *context.arena), type.typmod, *context.arena);
}

}  // namespace

const Codec kBool = {
    read_bool,
    [](Value value, const Context&, std::string& out) { out += value.as_bool() ? 't' : 'f'; },
    [](std::string_view bytes, Type, Context&) {
      return Value::of_bool(BinaryInput(bytes).read_last<char>() != 0);
    },
    write_big_endian<char>};
const Codec kInt2 = integer_codec<std::int16_t>();
const Codec kInt4 = integer_codec<std::int32_t>();
const Codec kInt8 = integer_codec<std::int64_t>();
const Codec kOid = integer_codec<Oid>();
const Codec kXid8 = {
    [](std::string_view input, Type type, Context&) {
      return Value::of_int(parse_integer(input, type.id, 0, INT64_MAX));
    },
    write_integer,
    [](std::string_view bytes, Type, Context&) {
      const auto id = BinaryInput(bytes).read_last<std::int64_t>();
      return Value::of_int(id >= 0 ? id : (throw_invalid_binary("xid8 out of range"), id));
    },
    write_big_endian<std::int64_t>};
const Codec kLsn = {read_lsn, write_lsn, read_big_endian<std::int64_t>,
                    write_big_endian<std::int64_t>};
const Codec kFloat4 = float_codec<float, std::uint32_t>();
const Codec kFloat8 = float_codec<double, std::uint64_t>();
const Codec kNumeric = {
    read_numeric<numeric::parse>,
    [](Value value, const Context&, std::string& out) { numeric::append_text(value, out); },
    read_numeric<numeric::from_binary>,
    [](Value value, const Context&, std::string& out) { numeric::append_binary(value, out); },
    [](Value value, const Context&, char* to) { return numeric::write_short_text(value, to); }};

}  // namespace baton::types::codecs
