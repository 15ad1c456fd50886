// Characters of strings that are already valid UTF-8. check_utf8() in io.h establishes that.
#pragma once

#include <algorithm>
#include <clocale>
#include <cstdint>
#include <string>
#include <string_view>

namespace baton::types::utf8 {

constexpr bool is_continuation(char byte) { return (byte & 0xC0) == 0x80; }

// The bytes in the character that starts with `lead`.
constexpr std::size_t width(char lead) {
  const auto byte = static_cast<std::uint8_t>(lead);
  return byte < 0xC0 ? 1 : (byte < 0xE0 ? 2 : (byte < 0xF0 ? 3 : 4));
}

constexpr std::int64_t length(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return !is_continuation(byte); });
}

// The first `count` characters, or all of them.
constexpr std::string_view prefix(std::string_view text, std::int64_t count) {
  std::size_t bytes = 0;
  for (; count > 0 && bytes < text.size(); --count) {
    bytes += width(text[bytes]);
  }
  return text.substr(0, bytes);
}

constexpr std::string_view skip(std::string_view text, std::int64_t count) {
  return text.substr(prefix(text, count).size());
}

// Removes the first character from `text`.
constexpr std::string_view take_character(std::string_view& text) {
  const std::string_view character = prefix(text, 1);
  text.remove_prefix(character.size());
  return character;
}

// The whole characters that fit in `bytes`.
constexpr std::string_view clip(std::string_view text, std::size_t bytes) {
  while (bytes > 0 && bytes < text.size() && is_continuation(text[bytes])) {
    --bytes;
  }
  return text.substr(0, bytes);
}

// The count of leading bytes that are whole, valid characters other than zero.
std::size_t valid_prefix(std::string_view text);

// The system's C.UTF-8, which has the cases and classes of characters.
locale_t unicode();

// By Unicode's simple mappings. Title case starts each run of letters and digits with a capital.
enum class Case : std::uint8_t { kLower, kUpper, kTitle };
std::string change_case(std::string_view text, Case wanted);

char32_t decode(std::string_view character);
void append(char32_t code_point, std::string& out);

}  // namespace baton::types::utf8
