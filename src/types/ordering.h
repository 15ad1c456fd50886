// Comparing, hashing and index keys. Collation is C.
//
// Invariant: the three agree. Equal values (1.0 and 1.00, 'a' and 'a ' as char(n), 0 and -0) have
// equal hashes and equal keys, and keys compared as bytes sort as their values do. Types that a
// Comparison operator joins, such as int4 and int8, share one Ordering.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "types/type.h"
#include "types/value.h"

namespace baton::types {

// For callers that inline the common cases.
enum class OrderKind : std::uint8_t {
  kInteger,   // Compare as_int().
  kUnsigned,  // The same, without a sign.
  kBytes,     // Compare as_bytes().
  kOther,
};

// A pg_lsn from here on has a longer key: that of this one, and then its own eight bytes.
inline constexpr std::uint64_t kFirstWidePosition = INT64_MAX;

// None of these takes NULL.
struct Ordering {
  OrderKind kind;
  std::uint8_t key_width;  // Zero if keys vary in width, and end with their only zero byte.
  int (*compare)(Value left, Value right);  // Negative, zero or positive.
  std::uint64_t (*hash)(Value value);
  // Ascending. No key is a prefix of another, so keys concatenate.
  void (*append_key)(Value value, std::string& out);
};

bool is_nan(Value value, TypeId id);  // False for a type that has none.

const Ordering* find_ordering(TypeId id);  // Null for a type without one, such as json.
const Ordering& ordering_of(TypeId id);    // Throws 42883 instead.

constexpr std::uint64_t hash_int(std::int64_t value) {
  const auto product =
      static_cast<__uint128_t>(static_cast<std::uint64_t>(value) ^ 0x243F6A8885A308D3U) *
      0x9E3779B97F4A7C15U;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}
// Of a char(n), which may be mostly spaces.
inline std::string_view without_padding(Value value) {
  std::string_view text = value.as_bytes();
  for (; text.size() >= 8; text.remove_suffix(8)) {
    if (const auto others = load<std::uint64_t>(text.end() - 8) ^ 0x2020'2020'2020'2020U) {
      return {text.data(), text.size() - std::countl_zero(others) / 8};
    }
  }
  while (text.ends_with(' ')) {
    text.remove_suffix(1);
  }
  return text;
}

std::uint64_t hash_bytes(std::string_view bytes);
constexpr std::uint64_t combine_hashes(std::uint64_t first, std::uint64_t second) {
  return hash_int(static_cast<std::int64_t>(std::rotl(first, 23) ^ second));
}

// One column of a key. Every integer, date and timestamp takes eight bytes, and a nullable column
// one more. These encodings are on disk.
class KeyColumn {
 public:
  struct Options {
    bool nullable = true;
    bool descending = false;
    bool nulls_first = false;  // In the key's order, whichever the direction.
  };

  KeyColumn(TypeId type, Options options);  // Throws 42883 if the type has no ordering.

  void append(Value value, std::string& out) const;

  // Whether take() works. Keys of numeric, floats, char(n), interval and containers lose detail.
  bool reversible() const;

  // Removes this column from the front of `key`. The value may point into `key` or `arena`.
  Value take(std::string_view& key, Arena& arena) const;

  // Removes this column from the front of `key`, for any type.
  void skip(std::string_view& key) const;

 private:
  bool take_null_marker(std::string_view& key) const;
  std::string_view take_body(std::string_view& key) const;

  const Ordering* ordering_;
  Options options_;
};

}  // namespace baton::types
