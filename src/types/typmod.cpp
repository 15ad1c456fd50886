#include "types/typmod.h"

#include "types/array.h"
#include "types/bits.h"
#include "types/datetime/interval.h"
#include "types/numeric.h"
#include "types/utf8.h"

namespace baton::types {
namespace {

Value fit_string(std::string_view text, Type type, bool truncate, Arena& arena) {
  const std::int64_t limit = type.typmod - 4;
  const std::int64_t length = utf8::length(text);
  if (length > limit) {
    const std::string_view kept = utf8::prefix(text, limit);
    if (!truncate && text.find_first_not_of(' ', kept.size()) != std::string_view::npos) {
      throw SqlError(sqlstate::kStringDataRightTruncation, "value too long for type {}",
                     format_type(type));
    }
    return Value::of_bytes(kept);
  }
  if (length == limit || type.id == TypeId::kVarchar) {
    return Value::of_bytes(text);
  }
  const std::size_t size = text.size() + (limit - length);
  check_room(size, arena);
  char* padded = arena.allocate(size);
  std::fill(padded + text.copy(padded, text.size()), padded + size, ' ');
  return Value::of_bytes({padded, size});
}

}  // namespace

Value apply_typmod(Value value, Type type, bool truncate, Arena& arena) {
  if (type.typmod < 0 || value.is_null()) {
    return value;
  }
  switch (type.id) {
    using enum TypeId;
    case kBpchar:
    case kVarchar:
      return fit_string(value.as_bytes(), type, truncate, arena);
    case kBit:
    case kVarbit:
      return fit_bits(value.as_bytes(), type, truncate, arena);
    case kNumeric:
      return numeric::apply_typmod(value, type.typmod, arena);
    case kTime:
      return Value::of_int(round_micros(value.as_int(), type.typmod));
    case kTimestamp:
    case kTimestampTz:
      return is_finite_timestamp(value.as_int())
                 ? Value::of_int(checked_timestamp(round_micros(value.as_int(), type.typmod)))
                 : value;
    case kInterval:
      return to_value(apply_interval_typmod(Repr<Interval>::from(value), type.typmod), &arena);
    default:
      break;
  }
  if (!is_array(type.id)) {
    return value;
  }
  Array array = Array::unpack(value);
  for (Value& element : array.elements) {
    element = apply_typmod(element, {array.element_type, type.typmod}, truncate, arena);
  }
  return array.pack(arena);
}

}  // namespace baton::types
