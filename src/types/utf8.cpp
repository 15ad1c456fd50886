#include "types/utf8.h"

#include <fmt/format.h>

#include <cwctype>

#include "base/bytes.h"
#include "base/error.h"
#include "runtime/pace.h"
#include "types/io.h"

namespace baton::types {
namespace utf8 {
namespace {

bool is_plain_ascii(std::uint64_t word) {
  constexpr std::uint64_t kOnes = 0x0101010101010101U;
  return ((word | (word - kOnes)) & (kOnes * 0x80)) == 0;
}

bool is_valid(std::string_view character) {
  constexpr char32_t kLeast[] = {0, 1, 0x80, 0x800, 0x10000};
  const auto lead = static_cast<std::uint8_t>(character[0]);
  if (character.size() != width(character[0]) || is_continuation(character[0]) || lead > 0xF4 ||
      !std::ranges::all_of(character.substr(1), is_continuation)) {
    return false;
  }
  const char32_t code = decode(character);
  return code >= kLeast[character.size()] && code <= 0x10FFFF && (code < 0xD800 || code > 0xDFFF);
}

}  // namespace

std::size_t valid_prefix(std::string_view text) {
  std::size_t at = 0;
  while (at < text.size()) {
    if (at + 8 <= text.size() && is_plain_ascii(load<std::uint64_t>(text.data() + at))) {
      at += 8;
    } else if (static_cast<signed char>(text[at]) > 0) {
      ++at;
    } else if (is_valid(text.substr(at, width(text[at])))) {
      at += width(text[at]);
    } else {
      break;
    }
  }
  return at;
}

locale_t unicode() {
  static const auto locale = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  if (locale == nullptr) {
    throw SqlError(sqlstate::kSystemError, "the system has no C.UTF-8 locale");
  }
  return locale;
}

std::string change_case(std::string_view text, Case wanted) {
  const auto locale = unicode();
  std::string result;
  result.reserve(text.size());
  runtime::Pace pace;
  for (bool upper = wanted != Case::kLower; !text.empty(); pace.step()) {
    const char32_t code = decode(take_character(text));
    append(upper ? towupper_l(code, locale) : towlower_l(code, locale), result);
    upper = wanted == Case::kTitle ? iswalnum_l(code, locale) == 0 : upper;
  }
  return result;
}

char32_t decode(std::string_view character) {
  char32_t code = static_cast<std::uint8_t>(character[0]);
  if (character.size() > 1) {
    code &= 0x7FU >> character.size();
  }
  for (const char byte : character.substr(1)) {
    code = (code << 6) | (byte & 0x3F);
  }
  return code;
}

void append(char32_t code_point, std::string& out) {
  if (code_point < 0x80) {
    out.push_back(static_cast<char>(code_point));
    return;
  }
  const int tail = code_point < 0x800 ? 1 : (code_point < 0x10000 ? 2 : 3);
  out.push_back(static_cast<char>((0xFF80U >> tail) | (code_point >> (6 * tail))));
  for (int shift = 6 * (tail - 1); shift >= 0; shift -= 6) {
    out.push_back(static_cast<char>(0x80 | ((code_point >> shift) & 0x3F)));
  }
}

}  // namespace utf8

void check_utf8(std::string_view text) {
  const std::size_t valid = utf8::valid_prefix(text);
  if (valid == text.size()) {
    return;
  }
  std::string bytes;
  for (const char byte : text.substr(valid, utf8::width(text[valid]))) {
    bytes += fmt::format(" 0x{:02x}", static_cast<std::uint8_t>(byte));
  }
  throw SqlError(sqlstate::kCharacterNotInRepertoire,
                 "invalid byte sequence for encoding \"UTF8\":{}", bytes);
}

}  // namespace baton::types
