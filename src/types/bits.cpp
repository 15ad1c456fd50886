#include "types/bits.h"

#include "types/codecs/codecs.h"
#include "types/kernel.h"
#include "types/typmod.h"
#include "types/utf8.h"

namespace baton::types {
namespace {

Value read_bit_text(std::string_view input, Type type, Context& context) {
  const bool is_hex = take(input, 'x') || take(input, 'X');
  if (!is_hex && !take(input, 'b')) {
    take(input, 'B');
  }
  std::string bits;
  for (; !input.empty(); input.remove_prefix(1)) {
    const int digit = hex_digit(input[0]);
    if (digit < 0 || (digit > 1 && !is_hex)) {
      throw SqlError(sqlstate::kInvalidTextRepresentation, "\"{}\" is not a valid {} digit",
                     utf8::prefix(input, 1), is_hex ? "hexadecimal" : "binary");
    }
    bits += last_bits(digit, is_hex ? 4 : 1);
  }
  return apply_typmod(to_value(bits, context.arena), type, false, *context.arena);
}

Value read_packed_bits(std::string_view bytes, Type type, Context& context) {
  BinaryInput in(bytes);
  const std::size_t count = in.read<std::uint32_t>();
  std::string bits;
  for (const char byte : in.bytes((count + 7) / 8)) {
    bits += last_bits(byte, 8);
    check_value_size(bits.size());
  }
  in.finish();
  bits.resize(count);
  return apply_typmod(to_value(bits, context.arena), type, false, *context.arena);
}

void write_packed_bits(Value value, const Context& /*context*/, std::string& out) {
  const std::string_view bits = value.as_bytes();
  append_big_endian(static_cast<std::uint32_t>(bits.size()), out);
  for (std::size_t at = 0; at < bits.size(); at += 8) {
    const std::string_view byte = bits.substr(at, 8);
    out += static_cast<char>(bits_as_integer(byte, TypeId::kInt4) << (8 - byte.size()));
  }
}

}  // namespace

const Codec codecs::kBits = {read_bit_text, write_bytes, read_packed_bits, write_packed_bits};

Value fit_bits(std::string_view bits, Type type, bool truncate, Arena& arena) {
  const bool varies = type.id == TypeId::kVarbit;
  if (std::ssize(bits) == type.typmod || (varies && std::ssize(bits) < type.typmod)) {
    return Value::of_bytes(bits);
  }
  if (!truncate) {
    throw varies ? SqlError(sqlstate::kStringDataRightTruncation, "bit string too long for type {}",
                            format_type(type))
                 : SqlError(SqlState{"22026"}, "bit string length {} does not match type {}",
                            bits.size(), format_type(type));
  }
  std::string fitted(bits);
  fitted.resize(type.typmod, '0');
  return to_value(fitted, &arena);
}

std::string last_bits(std::int64_t value, int count) {
  std::string bits(count, '0');
  for (; count > 0; value >>= 1) {
    bits[--count] = (value & 1) != 0 ? '1' : '0';
  }
  return bits;
}

std::int64_t bits_as_integer(std::string_view bits, TypeId integer) {
  if (bits.size() > (integer == TypeId::kInt4 ? 32 : 64)) {
    throw_out_of_range(type_info(integer).sql_name);
  }
  std::uint64_t value = 0;
  for (const char bit : bits) {
    value = value << 1 | (bit & 1);
  }
  return integer == TypeId::kInt4 ? static_cast<std::int32_t>(value)
                                  : static_cast<std::int64_t>(value);
}

}  // namespace baton::types
