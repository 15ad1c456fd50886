// The form of values in sort records and exchanges. It is a little larger than types::pack_value's,
// and several times quicker. It is never stored beyond a statement.
#pragma once

#include <cstdint>
#include <cstring>
#include <memory>
#include <string_view>

#include "base/bytes.h"
#include "types/value.h"

namespace baton::sql::exec {

namespace packing {

// The first byte. Below kAnyNumber it is twice the scale, plus one for eight bytes instead of four.
enum Tag : std::uint8_t { kAnyNumber = 62, kNull, kLongBytes, kShortBytes };

inline constexpr std::size_t kMostShortBytes = 255 - kShortBytes;
inline constexpr std::size_t kMostOverheadBytes = 13;

template <typename T>
char* put(char* to, T value) {
  store(to, value);
  return to + sizeof value;
}

template <typename T>
T take(const char*& from) {
  from += sizeof(T);
  return load<T>(from - sizeof(T));
}

}  // namespace packing

// Up to eight bytes, little-endian and padded with zeros. A library call costs several times as
// much.
inline std::uint64_t short_word(std::string_view bytes) {
  const char* data = bytes.data();
  const std::size_t size = bytes.size();
  if (size >= 4) {
    return load<std::uint32_t>(data) | std::uint64_t{load<std::uint32_t>(data + size - 4)}
                                           << 8 * (size - 4);
  }
  const auto byte = [data](std::size_t at) -> std::uint32_t {
    return load<std::uint8_t>(data + at);
  };
  static constexpr std::uint32_t kMasks[] = {0, 0xFF, 0xFFFF, 0xFFFFFF};
  return size == 0 ? 0 : (byte(0) | byte(size / 2) << 8 | byte(size - 1) << 16) & kMasks[size];
}

// Bytes that grow without being cleared.
class PackBuffer {
 public:
  std::string_view bytes() const { return {data_.get(), size_}; }
  std::size_t capacity() const { return capacity_; }
  void clear() { size_ = 0; }

  // Write up to `bytes` at the result, then give the end of them to commit().
  char* reserve(std::size_t bytes) {
    if (size_ + bytes > capacity_) [[unlikely]] {
      grow(bytes);
    }
    return data_.get() + size_;
  }
  void commit(const char* end) { size_ = end - data_.get(); }

  void append(std::string_view more) { size_ += more.copy(reserve(more.size()), more.size()); }

  [[gnu::always_inline]] void pack(types::Value value) {
    using namespace packing;
    if (value.has_bytes()) {
      const std::string_view text = value.as_bytes();
      char* to = reserve(kMostOverheadBytes + text.size());
      to = text.size() <= kMostShortBytes ? put<std::uint8_t>(to, kShortBytes + text.size())
                                          : put<std::uint32_t>(put(to, kLongBytes), text.size());
      commit(to + text.copy(to, text.size()));
      return;
    }
    char* to = reserve(kMostOverheadBytes);
    const std::int64_t word = value.as_int();
    if (value.is_null()) {
      commit(put(to, kNull));
    } else if (value.scale() >= kAnyNumber / 2) {
      commit(put(put(put(to, kAnyNumber), word), value.scale()));
    } else {
      const bool is_wide = word != static_cast<std::int32_t>(word);
      put(put<std::uint8_t>(to, 2 * value.scale() + (is_wide ? 1 : 0)), word);
      commit(to + (is_wide ? 9 : 5));
    }
  }

 private:
  [[gnu::noinline]] void grow(std::size_t bytes) {
    capacity_ = 2 * size_ + bytes;
    auto larger = std::make_unique_for_overwrite<char[]>(capacity_);
    this->bytes().copy(larger.get(), size_);
    data_ = std::move(larger);
  }

  std::unique_ptr<char[]> data_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

// Moves `from` past the value, which may point into those bytes.
[[gnu::always_inline]] inline types::Value unpack(const char*& from) {
  using namespace packing;
  using types::Value;
  const auto tag = take<std::uint8_t>(from);
  if (tag < kAnyNumber) {
    return Value::of_decimal(tag % 2 != 0 ? take<std::int64_t>(from) : take<std::int32_t>(from),
                             tag / 2);
  }
  if (tag >= kLongBytes) {
    const std::size_t size = tag == kLongBytes ? take<std::uint32_t>(from) : tag - kShortBytes;
    from += size;
    return Value::of_bytes({from - size, size});
  }
  if (tag == kNull) {
    return {};
  }
  const auto word = take<std::int64_t>(from);
  return Value::of_decimal(word, take<std::uint32_t>(from));
}

}  // namespace baton::sql::exec
