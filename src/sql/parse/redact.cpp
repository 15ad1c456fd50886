#include "sql/parse/redact.h"

#include <absl/strings/ascii.h>

namespace baton::sql {

std::string shown_text(std::string_view text, std::size_t max_bytes) {
  while (max_bytes < text.size() && (text[max_bytes] & 0xC0) == 0x80) {
    --max_bytes;  // Back to the start of a character.
  }
  text = text.substr(0, max_bytes);
  constexpr std::string_view kWord = "password";
  const std::size_t found = absl::AsciiStrToLower({text.data(), text.size()}).find(kWord);
  if (found == std::string::npos) {
    return std::string(text);
  }
  return std::string(text.substr(0, found + kWord.size())) + " <redacted>";
}

}  // namespace baton::sql
