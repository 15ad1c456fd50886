#include "sql/parse/fingerprint.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "sql/parse/pieces.h"

namespace baton::sql {

// FNV-1a, which is the same on every node.
std::uint64_t fingerprint(std::string_view text) {
  std::uint64_t hash = 0xCBF29CE484222325;
  const auto add = [&](char c) { hash = (hash ^ static_cast<unsigned char>(c)) * 0x100000001B3; };
  for_each_piece(text, [&](PieceKind kind, std::string_view piece) {
    if (kind == PieceKind::kSpace) {
      return;
    }
    for (const char c : kind == PieceKind::kConstant ? "$" : piece) {
      add(kind == PieceKind::kQuotedName ? c : absl::ascii_tolower(c));
    }
    add(' ');
  });
  return hash;
}

std::string without_constants(std::string_view text, std::size_t max_bytes) {
  std::uint64_t last_parameter = 0;
  for_each_piece(text, [&](PieceKind kind, std::string_view piece) {
    if (std::uint32_t number = 0; kind == PieceKind::kParameter) {
      std::from_chars(piece.data() + 1, piece.data() + piece.size(), number);
      last_parameter = std::max<std::uint64_t>(last_parameter, number);
    }
  });
  std::string shown;
  for_each_piece(text, [&](PieceKind kind, std::string_view piece) {
    if (shown.size() <= max_bytes && piece != ";") {
      shown += kind == PieceKind::kConstant ? fmt::format("${}", ++last_parameter)
                                            : std::string(piece.substr(0, max_bytes + 1));
    }
  });
  absl::StripAsciiWhitespace(&shown);
  return shown;
}

}  // namespace baton::sql
