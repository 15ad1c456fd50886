// An array's bytes, also on disk: the element type, the count of dimensions, each one's length and
// lower bound, then the packed elements. A record's: each field's name, type and packed value.
#include "types/array.h"

#include <algorithm>

#include "base/error.h"
#include "runtime/pace.h"

namespace baton::types {
namespace {

constexpr int kMaxRecordDepth = 64;

void read_shape(ByteReader& in, Array& array) {
  array.element_type = in.varint<TypeId>();
  array.dimensions.resize(in.fixed<std::uint8_t>());
  for (Dimension& dimension : array.dimensions) {
    dimension.length = in.varint<std::int32_t>();
    dimension.lower = in.varint<std::int32_t>();
  }
}

std::string packed_shape(TypeId element_type, std::span<const Dimension> dimensions) {
  std::string bytes;
  ByteWriter out(bytes);
  out.varint(element_type).fixed(static_cast<std::uint8_t>(dimensions.size()));
  for (const Dimension& dimension : dimensions) {
    if (std::int64_t{dimension.lower} + dimension.length > INT32_MAX) {
      throw SqlError(sqlstate::kProgramLimitExceeded, "array lower bound is too large: {}",
                     dimension.lower);
    }
    out.varint(dimension.length).varint(static_cast<std::uint32_t>(dimension.lower));
  }
  return bytes;
}

Value pack_array(TypeId element_type, std::span<const Dimension> dimensions,
                 std::span<const Value> elements, Arena& arena) {
  check_array_size(elements.size(), dimensions.size());
  std::string bytes =
      packed_shape(element_type, dimensions.first(elements.empty() ? 0 : dimensions.size()));
  for (runtime::Pace pace; const Value element : elements) {
    const std::size_t before = bytes.size();
    pack_value(element, bytes);
    check_value_size(bytes.size());
    pace.step(1 + (bytes.size() - before) / 16);
  }
  return to_value(bytes, &arena);
}

// Copies the elements inside `kept` from the part of the array that `elements` holds.
void copy_slice(std::span<const Value> elements, std::span<const Dimension> all,
                std::span<const Dimension> kept, std::vector<Value>& out) {
  if (all.empty()) {
    out.push_back(elements[0]);
    return;
  }
  const std::size_t stride = elements.size() / all[0].length;
  for (std::int32_t i = 0; i < kept[0].length; ++i) {
    copy_slice(elements.subspan((kept[0].lower - all[0].lower + i) * stride, stride),
               all.subspan(1), kept.subspan(1), out);
  }
}

// Printing and comparing recurse into fields, so their nesting is bounded.
void check_nesting(TypeId type, Value value, int depth) {
  if (value.is_null() || (!is_record(type) && !is_record(element_of(type)))) {
    return;
  }
  if (depth > kMaxRecordDepth) {
    throw SqlError(sqlstate::kStatementTooComplex, "records are nested more than {} deep",
                   kMaxRecordDepth);
  }
  if (is_record(type)) {
    for (const Field& field : record_fields(value)) {
      check_nesting(field.type, field.value, depth + 1);
    }
  } else {
    for (const Value element : Array::unpack(value).elements) {
      check_nesting(TypeId::kRecord, element, depth + 1);
    }
  }
}

}  // namespace

void check_array_size(std::size_t elements, std::size_t dimensions) {
  if (elements > kMaxArrayElements) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "array size exceeds the maximum allowed ({})",
                   kMaxArrayElements);
  }
  if (dimensions > kMaxArrayDimensions) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "number of array dimensions ({}) exceeds the maximum allowed ({})", dimensions,
                   kMaxArrayDimensions);
  }
}

Array Array::unpack(Value value) {
  Array array;
  ByteReader in(value.as_bytes());
  read_shape(in, array);
  array.elements.reserve(array.dimensions.empty() ? 0 : array.dimensions[0].length);
  for (runtime::Pace pace; !in.done(); pace.step()) {
    array.elements.push_back(unpack_value(in));
  }
  return array;
}

Value Array::pack(Arena& arena) const {
  return pack_array(element_type, dimensions, elements, arena);
}

Array Array::unpack_shape(ByteReader& in) {
  Array array;
  read_shape(in, array);
  return array;
}

Value Array::pack_around(std::string_view packed_elements, Arena& arena) const {
  const std::string shape = packed_shape(
      element_type, std::span(dimensions).first(packed_elements.empty() ? 0 : dimensions.size()));
  const std::size_t size = shape.size() + packed_elements.size();
  check_room(size, arena);
  const std::span<char> bytes = arena.allocate_array<char>(size);
  std::ranges::copy(packed_elements, std::ranges::copy(shape, bytes.begin()).out);
  return Value::of_bytes({bytes.data(), size});
}

Value make_array(TypeId element_type, std::span<const Value> elements, Arena& arena,
                 std::int32_t lower) {
  const Dimension dimension{static_cast<std::int32_t>(elements.size()), lower};
  return pack_array(element_type, {&dimension, 1}, elements, arena);
}

Value stack_arrays(TypeId element_type, std::span<const Value> arrays, Arena& arena) {
  Array stacked{.element_type = element_type};
  for (std::size_t i = 0; i < arrays.size(); ++i) {
    const Array part = arrays[i].is_null() ? Array{} : Array::unpack(arrays[i]);
    if (i > 0 && part.dimensions != stacked.dimensions) {
      throw SqlError(
          sqlstate::kArraySubscriptError,
          "multidimensional arrays must have array expressions with matching dimensions");
    }
    stacked.dimensions = part.dimensions;
    stacked.elements.insert(stacked.elements.end(), part.elements.begin(), part.elements.end());
    check_array_size(stacked.elements.size(), stacked.dimensions.size());
  }
  stacked.dimensions.insert(stacked.dimensions.begin(), {static_cast<std::int32_t>(arrays.size())});
  return stacked.pack(arena);
}

Value array_element(Value array, std::span<const std::int64_t> subscripts) {
  if (array.is_null()) {
    return Value::null();
  }
  Array shape;
  ByteReader in(array.as_bytes());
  read_shape(in, shape);
  if (subscripts.empty() || subscripts.size() != shape.dimensions.size()) {
    return Value::null();
  }
  std::int64_t index = 0;
  for (std::size_t i = 0; i < subscripts.size(); ++i) {
    const auto [length, lower] = shape.dimensions[i];
    if (subscripts[i] < lower || subscripts[i] >= lower + length) {
      return Value::null();
    }
    index = index * length + (subscripts[i] - lower);
  }
  for (; index > 0; --index) {
    unpack_value(in);
  }
  return unpack_value(in);
}

Value array_slice(Value array, std::span<const SliceBounds> bounds, Arena& arena) {
  if (array.is_null()) {
    return Value::null();
  }
  const Array whole = Array::unpack(array);
  Array slice{whole.element_type, whole.dimensions};
  bool empty = whole.elements.empty() || bounds.size() > whole.dimensions.size();
  for (std::size_t i = 0; !empty && i < bounds.size(); ++i) {
    const auto [length, lower] = whole.dimensions[i];
    const auto first = std::max<std::int64_t>(bounds[i].lower.value_or(lower), lower);
    const auto last =
        std::min<std::int64_t>(bounds[i].upper.value_or(INT32_MAX), lower + length - 1);
    empty = first > last;
    if (!empty) {
      slice.dimensions[i] = {static_cast<std::int32_t>(last - first + 1),
                             static_cast<std::int32_t>(first)};
    }
  }
  if (!empty) {
    copy_slice(whole.elements, whole.dimensions, slice.dimensions, slice.elements);
  }
  for (Dimension& dimension : slice.dimensions) {
    dimension.lower = 1;
  }
  return slice.pack(arena);
}

Value make_record(std::span<const Field> fields, Arena& arena) {
  std::string bytes;
  for (const Field& field : fields) {
    check_nesting(field.type, field.value, 2);
    ByteWriter(bytes).sized(field.name).varint(field.type);
    pack_value(field.value, bytes);
    check_value_size(bytes.size());
  }
  return to_value(bytes, &arena);
}

std::vector<Field> record_fields(Value record) {
  std::vector<Field> fields;
  for (ByteReader in(record.as_bytes()); !in.done();) {
    fields.push_back({in.sized(), in.varint<TypeId>(), unpack_value(in)});
  }
  return fields;
}

}  // namespace baton::types
