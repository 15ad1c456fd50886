// How a column's values lie in a stored row. These encodings are on disk. NULLs, and the lengths of
// variable-width values, are the row format's business.
#pragma once

#include <cstdint>
#include <limits>
#include <string_view>
#include <type_traits>

#include "base/bytes.h"
#include "types/type.h"
#include "types/value.h"

namespace baton::types {

enum class StorageKind : std::uint8_t {
  kInt8Bit,
  kInt16Bit,
  kInt32Bit,
  kUnsigned32Bit,
  kWord,
  kFloat,
  kScaled,  // numeric(p,s) with p <= 18, as its mantissa.
  kBytes,
  kNumeric,   // Any other numeric.
  kDocument,  // jsonb, as in json/directory.h.
};

class Storage {
 public:
  explicit Storage(Type type);

  StorageKind kind() const { return kind_; }
  // In bytes. Zero for variable width.
  std::size_t width() const { return width_; }

  // Fixed width only. The value has been cast to the column's type, typmod included.
  void store_fixed(Value value, char* to) const;
  [[gnu::flatten]] Value load_fixed(const char* from) const {
    return with_loader([from](const auto& load_value) { return load_value(from); });
  }
  // Passes `use` a function that does load_fixed(), so that a loop need not test the kind each
  // time.
  template <typename Use>
  std::invoke_result_t<Use, Value (*)(const char*)> with_loader(const Use& use) const {
    switch (kind_) {
      case StorageKind::kInt8Bit:
        return use([](const char* from) { return Value::of_int(load<std::uint8_t>(from)); });
      case StorageKind::kInt16Bit:
        return use([](const char* from) { return Value::of_int(load<std::int16_t>(from)); });
      case StorageKind::kInt32Bit:
        return use([](const char* from) { return Value::of_int(load<std::int32_t>(from)); });
      case StorageKind::kUnsigned32Bit:
        return use([](const char* from) { return Value::of_int(load<std::uint32_t>(from)); });
      case StorageKind::kFloat:
        return use([](const char* from) { return Value::of_double(load<float>(from)); });
      case StorageKind::kScaled:
        return use([this](const char* from) { return scaled(load<std::int64_t>(from)); });
      default:
        return use([](const char* from) { return Value::of_int(load<std::int64_t>(from)); });
    }
  }

  // Variable width only. The result points into the input or the arena.
  std::string_view encode(Value value, Arena& arena) const {
    return kind_ == StorageKind::kBytes ? value.as_bytes() : encode_other(value, arena);
  }
  Value decode(std::string_view bytes) const {
    return kind_ == StorageKind::kBytes ? Value::of_bytes(bytes) : decode_other(bytes);
  }

 private:
  static constexpr std::int64_t kScaledNaN = std::numeric_limits<std::int64_t>::min();

  Value scaled(std::int64_t mantissa) const {
    return mantissa != kScaledNaN ? Value::of_decimal(mantissa, scale_) : not_a_number();
  }
  static Value not_a_number();
  std::string_view encode_other(Value value, Arena& arena) const;
  Value decode_other(std::string_view bytes) const;
  static std::string_view encode_numeric(Value value, Arena& arena);
  static Value decode_numeric(std::string_view bytes);

  StorageKind kind_ = StorageKind::kBytes;
  std::uint8_t width_ = 0;
  std::uint8_t scale_ = 0;
};

}  // namespace baton::types
