#include "types/storage.h"

#include "base/error.h"
#include "types/json/directory.h"
#include "types/numeric.h"
#include "types/numeric/decimal.h"

namespace baton::types {

Storage::Storage(Type type) {
  const auto fixed = [this](StorageKind kind, std::uint8_t width) {
    kind_ = kind;
    width_ = width;
  };
  switch (is_object_id(type.id) ? TypeId::kOid : type.id) {
    using enum TypeId;
    case kBool:
    case kChar:
      fixed(StorageKind::kInt8Bit, 1);
      break;
    case kInt2:
      fixed(StorageKind::kInt16Bit, 2);
      break;
    case kInt4:
    case kDate:
      fixed(StorageKind::kInt32Bit, 4);
      break;
    case kOid:
    case kXid:
      fixed(StorageKind::kUnsigned32Bit, 4);
      break;
    case kFloat4:
      fixed(StorageKind::kFloat, 4);
      break;
    case kInt8:
    case kFloat8:
    case kTime:
    case kTimestamp:
    case kTimestampTz:
    case kLsn:
    case kXid8:
      fixed(StorageKind::kWord, 8);
      break;
    case kJsonb:
      kind_ = StorageKind::kDocument;
      break;
    case kNumeric: {
      const auto [precision, scale] = numeric_limits_of(type.typmod);
      kind_ = StorageKind::kNumeric;
      if (type.typmod >= 0 && precision <= 18 && scale >= 0 && scale <= 18) {
        fixed(StorageKind::kScaled, 8);
        scale_ = static_cast<std::uint8_t>(scale);
      }
      break;
    }
    default:
      break;
  }
}

void Storage::store_fixed(Value value, char* to) const {
  std::int64_t word = value.as_int();
  if (kind_ == StorageKind::kFloat) {
    word = std::bit_cast<std::uint32_t>(static_cast<float>(value.as_double()));
  } else if (kind_ == StorageKind::kScaled) {
    if (value.has_bytes() ? !numeric::is_nan(value) : value.scale() != scale_) {
      throw SqlError(sqlstate::kInternalError, "a numeric was not cast to its column's type");
    }
    word = value.has_bytes() ? kScaledNaN : word;
  }
  if (width_ == sizeof word) {
    store(to, word);
  } else {
    std::memcpy(to, &word, width_);
  }
}

Value Storage::not_a_number() { return numeric::nan(); }

std::string_view Storage::encode_other(Value value, Arena& arena) const {
  return kind_ == StorageKind::kDocument ? json::with_directory(value.as_bytes(), arena)
                                         : encode_numeric(value, arena);
}

Value Storage::decode_other(std::string_view bytes) const {
  return kind_ == StorageKind::kDocument ? json::value_of_stored(bytes) : decode_numeric(bytes);
}

std::string_view Storage::encode_numeric(Value value, Arena& arena) {
  return value.has_bytes() ? value.as_bytes()
                           : numeric::encode_wide(value.as_int(), numeric::scale_of(value), arena);
}

Value Storage::decode_numeric(std::string_view bytes) { return numeric::decode(bytes); }

}  // namespace baton::types
