// Arrays, int2vector and oidvector, and anonymous records. Each is one flat run of bytes that
// names its elements' types, so it can be copied, stored and printed like any other value.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "types/kernel.h"

namespace baton::types {

inline constexpr std::size_t kMaxArrayDimensions = 6;
inline constexpr std::size_t kMaxArrayElements = std::size_t{1} << 24;

// Throws 54000 beyond those limits.
void check_array_size(std::size_t elements, std::size_t dimensions = 1);

struct Dimension {
  std::int32_t length = 0;
  std::int32_t lower = 1;
  friend bool operator==(Dimension, Dimension) = default;
};
using Dimensions = absl::InlinedVector<Dimension, 2>;

// An array taken apart. The elements point into the bytes that it came from.
struct Array {
  static Array unpack(Value value);
  Value pack(Arena& arena) const;
  // These two spare the list of elements, and leave or take them as pack_value() writes them.
  static Array unpack_shape(ByteReader& in);
  Value pack_around(std::string_view packed_elements, Arena& arena) const;

  TypeId element_type = TypeId::kInvalid;
  Dimensions dimensions;        // None if the array is empty.
  std::vector<Value> elements;  // The last subscript varies fastest.
};

template <>
struct Repr<Array> {
  static Array from(Value value) { return Array::unpack(value); }
  static Value to(const Array& array, Arena* arena) { return array.pack(*arena); }
};

// One dimension. int2vector and oidvector have a lower bound of 0.
Value make_array(TypeId element_type, std::span<const Value> elements, Arena& arena,
                 std::int32_t lower = 1);

// ARRAY[a, b] where a and b are themselves arrays: one more dimension.
Value stack_arrays(TypeId element_type, std::span<const Value> arrays, Arena& arena);

// array[i][j]: NULL if the array is, or the subscripts fall outside it.
Value array_element(Value array, std::span<const std::int64_t> subscripts);

struct SliceBounds {
  std::optional<std::int64_t> lower;
  std::optional<std::int64_t> upper;
};
Value array_slice(Value array, std::span<const SliceBounds> bounds, Arena& arena);

// Appends its text to `out`, and calls `drain` after each element, which may empty that.
void write_array_text(Value array, const Context& context, std::string& out,
                      absl::FunctionRef<void()> drain);

struct Field {
  std::string_view name;  // f1, f2... for ROW(...).
  TypeId type;
  Value value;
};

Value make_record(std::span<const Field> fields, Arena& arena);
std::vector<Field> record_fields(Value record);

}  // namespace baton::types
