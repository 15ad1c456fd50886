// One SQL value, in two registers. It has no type tag: the plan knows the type.
//
//   as_int()     bool, integers, "char", oid and reg*, xid, pg_lsn; date in days and timestamps in
//                microseconds since 2000-01-01; time in microseconds since midnight
//   as_double()  float4 (already rounded to a float) and float8
//   as_bytes()   strings, bytea, uuid, interval, json, jsonb, arrays and records
//   numeric      a mantissa and a scale, or bytes when that does not fit (numeric.h)
//
// A value never owns its bytes. They belong to an Arena or a page copy and are not aligned.
#pragma once

#include <bit>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/arena.h"
#include "base/bytes.h"

namespace baton::types {

// The longest string, array or other value. Building a longer one is refused with 54000.
inline constexpr std::size_t kMaxValueBytes = std::size_t{256} << 20;

class Value {
 public:
  constexpr Value() = default;  // NULL, as is zeroed memory.

  static constexpr Value null() { return {}; }
  static constexpr Value of_int(std::int64_t value) { return {value, kInline}; }
  static constexpr Value of_bool(bool value) { return of_int(value ? 1 : 0); }
  static constexpr Value of_double(double value) {
    return of_int(std::bit_cast<std::int64_t>(value));
  }
  // mantissa / 10^scale, printed with `scale` digits after the point.
  static constexpr Value of_decimal(std::int64_t mantissa, std::uint32_t scale) {
    return {mantissa, kInline | scale};
  }
  static Value of_bytes(std::string_view bytes) {
    return {std::bit_cast<std::int64_t>(bytes.data()), kBytes | bytes.size()};
  }

  // With a note of where more is kept about them, less than 1 GB after their start and for as long
  // as they last. A copy of the bytes has no such note.
  static Value of_annotated(std::string_view bytes, const char* annex) {
    Value value = of_bytes(bytes);
    value.meta_ |=
        annex != nullptr ? static_cast<std::uint64_t>(annex - bytes.data()) << kAnnexShift : 0;
    return value;
  }

  constexpr bool is_null() const { return meta_ == 0; }
  constexpr bool has_bytes() const { return (meta_ & kBytes) != 0; }
  // Neither false nor NULL.
  constexpr bool is_true() const { return word_ != 0; }

  constexpr std::int64_t as_int() const { return word_; }
  constexpr bool as_bool() const { return word_ != 0; }
  constexpr double as_double() const { return std::bit_cast<double>(word_); }
  constexpr std::uint32_t scale() const { return static_cast<std::uint32_t>(meta_); }
  std::string_view as_bytes() const {
    return {std::bit_cast<const char*>(word_), static_cast<std::uint32_t>(meta_)};
  }

  const char* annex() const {
    return meta_ >> kAnnexShift != 0 ? as_bytes().data() + (meta_ >> kAnnexShift) : nullptr;
  }

  // The same value, with any bytes copied into `arena`.
  Value copy_to(Arena& arena) const {
    return has_bytes() ? of_bytes(arena.copy(as_bytes())) : *this;
  }

  // The same representation, which is stricter than SQL's =: 1.0 is not 1.00, NULL is NULL.
  bool identical(Value other) const {
    return (meta_ ^ other.meta_) << (64 - kAnnexShift) == 0 &&
           (word_ == other.word_ || (has_bytes() && as_bytes() == other.as_bytes()));
  }

 private:
  static constexpr std::uint64_t kInline = std::uint64_t{1} << 32;
  static constexpr std::uint64_t kBytes = std::uint64_t{1} << 33;
  static constexpr int kAnnexShift = 34;

  constexpr Value(std::int64_t word, std::uint64_t meta) : word_(word), meta_(meta) {}

  std::int64_t word_ = 0;
  std::uint64_t meta_ = 0;  // The form in the high half; the length or scale in the low half.
};

static_assert(sizeof(Value) == 16 && std::is_trivially_copyable_v<Value>);

// A compact encoding of any value, NULL included, that needs no type. Arrays and records store
// their elements this way, and it suits spill files. An unpacked value points into the input.
void pack_value(Value value, std::string& out);
Value unpack_value(ByteReader& in);

// Throws 54000 above kMaxValueBytes.
void check_value_size(std::size_t bytes);
// The same before a large value goes into `arena`, and 53200 if a batch of such has filled it.
void check_room(std::size_t bytes, const Arena& arena);

}  // namespace baton::types
