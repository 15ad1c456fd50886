// Reading and writing our own binary formats. Bytes are std::string and std::string_view.
// Fixed-width integers are little-endian; varints hold seven bits a byte, lowest first.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

namespace baton {

static_assert(std::endian::native == std::endian::little);

template <typename T>
  requires std::is_trivially_copyable_v<T>
T load(const char* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <typename T>
  requires std::is_trivially_copyable_v<T>
void store(char* to, T value) {
  std::memcpy(to, &value, sizeof value);
}

inline constexpr std::size_t kMostVarintBytes = 10;

// Appends to a string that the caller owns, so that one buffer can serve many messages.
class ByteWriter {
 public:
  explicit ByteWriter(std::string& out) : out_(out) {}

  template <typename T>
  ByteWriter& fixed(T value) {
    out_.append(reinterpret_cast<const char*>(&value), sizeof value);
    return *this;
  }
  template <typename T>
  ByteWriter& varint(T value) {
    auto rest = static_cast<std::uint64_t>(value);
    for (; rest >= 0x80; rest >>= 7) {
      out_.push_back(static_cast<char>(rest | 0x80));
    }
    out_.push_back(static_cast<char>(rest));
    return *this;
  }
  ByteWriter& bytes(std::string_view data) {
    out_.append(data);
    return *this;
  }
  // The length, then the bytes.
  ByteWriter& sized(std::string_view data) { return varint(data.size()).bytes(data); }

 private:
  std::string& out_;
};

// Reads what ByteWriter wrote. Reading past the end throws SqlError (XX001).
class ByteReader {
 public:
  explicit ByteReader(std::string_view in) : in_(in) {}

  template <typename T>
  T fixed() {
    return load<T>(bytes(sizeof(T)).data());
  }
  template <typename T = std::uint64_t>
  T varint() {
    std::uint64_t value = 0;
    for (std::size_t i = 0; i < std::min(in_.size(), kMostVarintBytes); ++i) {
      const auto byte = static_cast<std::uint8_t>(in_[i]);
      value |= std::uint64_t{byte & 0x7FU} << 7 * i;
      if (byte < 0x80) {
        in_.remove_prefix(i + 1);
        return static_cast<T>(value);
      }
    }
    throw_malformed();
  }
  std::string_view bytes(std::size_t count) {
    if (count > in_.size()) [[unlikely]] {
      throw_malformed();
    }
    const std::string_view taken(in_.data(), count);
    in_.remove_prefix(count);
    return taken;
  }
  std::string_view sized() { return bytes(varint()); }
  std::string_view rest() { return bytes(in_.size()); }

  bool done() const { return in_.empty(); }
  std::size_t remaining() const { return in_.size(); }

 private:
  [[noreturn]] static void throw_malformed();

  std::string_view in_;
};

}  // namespace baton
