// Small pieces that the readers and writers of all types share.
#pragma once

#include <absl/strings/ascii.h>

#include <array>
#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace baton::types {

[[noreturn]] void throw_invalid_text(std::string_view type_name, std::string_view input);
[[noreturn]] void throw_out_of_range(std::string_view type_name);
[[noreturn]] void throw_division_by_zero();
[[noreturn]] void throw_invalid_binary(std::string_view what = "incorrect binary data format");

constexpr bool is_digit(char c) { return c >= '0' && c <= '9'; }
constexpr bool is_space(char c) { return c == ' ' || (c >= '\t' && c <= '\r'); }

// Negative if `c` is not one.
constexpr int hex_digit(char c) {
  const int lower = c | 0x20;
  return is_digit(c) ? c - '0' : (lower >= 'a' && lower <= 'f' ? lower - 'a' + 10 : -1);
}

constexpr std::string_view trim_spaces(std::string_view text) {
  while (!text.empty() && is_space(text.front())) {
    text.remove_prefix(1);
  }
  while (!text.empty() && is_space(text.back())) {
    text.remove_suffix(1);
  }
  return text;
}

// ASCII only, as in the C locale.
std::string to_lower(std::string_view text);
std::string to_upper(std::string_view text);
bool equals_ignoring_case(std::string_view left, std::string_view right);

// Like string_view::find, but in linear time whatever the input.
std::size_t find_bytes(std::string_view text, std::string_view wanted);

// Always at least one part. Throws 54000 if there are more than an array can hold.
std::vector<std::string_view> split(std::string_view text, std::string_view separator);
inline std::vector<std::string_view> split(std::string_view text, char separator) {
  return split(text, {&separator, 1});
}

// True if all of `text` is a number that fits.
template <typename T>
bool parse_whole(std::string_view text, T* value) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), *value);
  return error == std::errc{} && end == text.data() + text.size();
}

// Removes `c` from the front of `text`, if it is there.
constexpr bool take(std::string_view& text, char c) {
  const bool found = text.starts_with(c);
  text.remove_prefix(found ? 1 : 0);
  return found;
}

// Removes a + or -, and says whether it was a minus.
constexpr bool take_sign(std::string_view& text) { return !take(text, '+') && take(text, '-'); }

template <typename Predicate>
constexpr std::string_view take_while(std::string_view& text, Predicate wanted) {
  std::size_t count = 0;
  while (count < text.size() && wanted(text[count])) {
    ++count;
  }
  const std::string_view taken(text.data(), count);
  text.remove_prefix(count);
  return taken;
}

constexpr std::string_view take_digits(std::string_view& text) {
  return take_while(text, [](char c) { return is_digit(c); });
}

inline constexpr auto kPowersOfTen = [] {
  std::array<std::int64_t, 19> powers{1};
  for (std::size_t i = 1; i < powers.size(); ++i) {
    powers[i] = powers[i - 1] * 10;
  }
  return powers;
}();

constexpr std::uint64_t magnitude(std::int64_t value) {
  return value < 0 ? 0 - static_cast<std::uint64_t>(value) : static_cast<std::uint64_t>(value);
}

template <typename T>
constexpr int three_way(T left, T right) {
  return static_cast<int>(left > right) - static_cast<int>(left < right);
}

template <typename T>
constexpr T floor_div(T value, T divisor) {
  return value / divisor - (value % divisor < 0 ? 1 : 0);
}

// Rounds half away from zero. The divisor is positive.
template <typename T>
constexpr T round_div(T value, T divisor) {
  const T remainder = value % divisor;
  const T distance = remainder < 0 ? -remainder : remainder;
  return value / divisor + (distance >= divisor - distance ? (value < 0 ? -1 : 1) : 0);
}

inline char* write_two_digits(char* to, std::uint64_t value) {
  static constexpr auto kPairs = [] {
    std::array<char, 200> pairs{};
    for (std::size_t i = 0; i < 100; ++i) {
      pairs[2 * i] = static_cast<char>('0' + i / 10);
      pairs[2 * i + 1] = static_cast<char>('0' + i % 10);
    }
    return pairs;
  }();
  std::memcpy(to, &kPairs[2 * value], 2);
  return to + 2;
}

// Room enough for any integer, date or time, and for most numerics.
inline constexpr std::size_t kShortTextBytes = 64;

inline constexpr std::uint64_t kEightDigitsEnd = 100'000'000;

// One digit in each byte, from 0 to 9, with the first in the lowest. Each step splits every part
// of the word in two at once.
inline std::uint64_t eight_digits(std::uint64_t value) {
  const std::uint64_t fours = value / 10'000 | value % 10'000 << 32;
  const std::uint64_t hundreds = (fours * 10'486 >> 20) & 0x0000'007F'0000'007F;
  const std::uint64_t twos = hundreds | (fours - hundreds * 100) << 16;
  const std::uint64_t tens = (twos * 103 >> 10) & 0x000F'000F'000F'000F;
  return tens | (twos - tens * 10) << 8;
}

// Each write function returns the end of what it wrote, and may change seven bytes past that.
inline char* write_last_digits(char* to, std::uint64_t digits, int count) {
  store(to, (digits | 0x3030'3030'3030'3030) >> (64 - 8 * count));
  return to + count;
}

// With leading zeros. The count is from 1 to 19.
inline char* write_digits(char* to, std::uint64_t value, int count) {
  if (count > 16) [[unlikely]] {
    to = write_last_digits(to, eight_digits(value / kEightDigitsEnd / kEightDigitsEnd), count - 16);
    count = 16;
  }
  if (count > 8) {
    to = write_last_digits(to, eight_digits(value / kEightDigitsEnd % kEightDigitsEnd), count - 8);
    count = 8;
  }
  return write_last_digits(to, eight_digits(value % kEightDigitsEnd), count);
}

// Of a value from 1 to below 10^19.
inline int count_digits(std::uint64_t value) {
  const int fewest = static_cast<int>(std::bit_width(value)) * 1233 >> 12;  // Times log10(2).
  return fewest +
         (fewest < 19 && value >= static_cast<std::uint64_t>(kPowersOfTen[fewest]) ? 1 : 0);
}

// With a minus sign if `negative`. The value is below 10^19.
inline char* write_magnitude(char* to, std::uint64_t value, bool negative) {
  *to = '-';
  to += negative ? 1 : 0;
  if (value < kEightDigitsEnd) [[likely]] {
    const std::uint64_t digits = eight_digits(value);
    return write_last_digits(to, digits, 8 - std::countr_zero(digits | std::uint64_t{1} << 56) / 8);
  }
  return write_digits(to, value, count_digits(value));
}

inline char* write_int(char* to, std::int64_t value) {
  return write_magnitude(to, magnitude(value), value < 0);
}

// Appends what `write` puts in kShortTextBytes.
template <typename Write>
void append_short(std::string& out, Write write) {
  std::array<char, kShortTextBytes> buffer;
  out.append(buffer.data(), write(buffer.data()) - buffer.data());
}

void append_int(std::int64_t value, std::string& out);
void append_hex(std::string_view bytes, std::string& out);

template <std::integral T>
constexpr T swap_bytes(T value) {
  return static_cast<T>(__builtin_bswap64(static_cast<std::uint64_t>(value)) >>
                        (64 - 8 * sizeof(T)));
}

template <std::integral T>
void append_big_endian(T value, std::string& out) {
  ByteWriter(out).fixed(swap_bytes(value));
}

// Reads a client's binary value. Too few or too many bytes throw 22P03.
class BinaryInput {
 public:
  explicit BinaryInput(std::string_view bytes) : rest_(bytes) {}

  std::string_view bytes(std::size_t count) {
    if (count > rest_.size()) {
      throw_invalid_binary();
    }
    const std::string_view taken(rest_.data(), count);
    rest_.remove_prefix(count);
    return taken;
  }
  template <std::integral T>
  T read() {
    return swap_bytes(load<T>(bytes(sizeof(T)).data()));
  }
  template <std::integral T>
  T read_last() {
    const T value = read<T>();
    finish();
    return value;
  }
  void finish() const {
    if (!rest_.empty()) {
      throw_invalid_binary();
    }
  }

 private:
  std::string_view rest_;
};

}  // namespace baton::types
