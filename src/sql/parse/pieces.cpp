#include "sql/parse/pieces.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace baton::sql {
namespace {

using Kind = PieceKind;

struct Piece {
  Kind kind;
  std::size_t size;
};

constexpr auto is_digit = [](char c) { return absl::ascii_isdigit(c); };
constexpr auto is_space = [](char c) { return absl::ascii_isspace(c); };
constexpr auto is_in_tag = [](char c) {
  return absl::ascii_isalnum(c) || c == '_' || (c & 0x80) != 0;
};
constexpr auto is_in_name = [](char c) { return is_in_tag(c) || c == '$'; };

template <typename Test>
std::size_t skip(std::string_view text, std::size_t from, Test test) {
  return std::find_if_not(text.begin() + from, text.end(), test) - text.begin();
}

std::size_t end_of_quotes(std::string_view text, std::size_t opening, bool has_escapes) {
  const char quote = text[opening];
  for (std::size_t at = opening + 1; at < text.size(); ++at) {
    if (text[at] == quote && (at + 1 == text.size() || text[at + 1] != quote)) {
      return at + 1;
    }
    at += text[at] == quote || (has_escapes && text[at] == '\\') ? 1 : 0;
  }
  return text.size();
}

std::size_t end_of_comment(std::string_view text) {
  std::size_t at = 2;
  for (int depth = 1; depth > 0 && at < text.size();) {
    const std::string_view pair = text.substr(at, 2);
    const int change = static_cast<int>(pair == "/*") - static_cast<int>(pair == "*/");
    depth += change;
    at += change != 0 ? 2 : 1;
  }
  return at;
}

std::size_t end_of_number(std::string_view text) {
  const std::size_t end = skip(text, 0, [](char c) { return is_digit(c) || c == '.'; });
  const bool has_exponent = end + 1 < text.size() && absl::ascii_tolower(text[end]) == 'e';
  return has_exponent ? skip(text, end + 2, is_digit) : end;
}

Piece after_dollar(std::string_view text) {
  if (text.size() > 1 && is_digit(text[1])) {
    return {Kind::kParameter, skip(text, 1, is_digit)};
  }
  const std::string_view tag = text.substr(0, skip(text, 1, is_in_tag) + 1);
  return {Kind::kConstant,
          std::min(text.find(tag, tag.size()), text.size() - tag.size()) + tag.size()};
}

Piece first_piece(std::string_view text) {
  const char first = text[0];
  const char second = text.size() > 1 ? text[1] : '\0';
  if (is_space(first) || first == ';') {
    return {Kind::kSpace, first == ';' ? 1 : skip(text, 1, is_space)};
  }
  if (is_digit(first) || (first == '.' && is_digit(second))) {
    return {Kind::kConstant, end_of_number(text)};
  }
  if (is_in_tag(first)) {
    const char prefix = absl::ascii_tolower(first);
    return second == '\'' ? Piece{Kind::kConstant, end_of_quotes(text, 1, prefix == 'e')}
                          : Piece{Kind::kOther, skip(text, 1, is_in_name)};
  }
  if (first == '\'' || first == '"') {
    return {first == '"' ? Kind::kQuotedName : Kind::kConstant, end_of_quotes(text, 0, false)};
  }
  if (first == '-' && second == '-') {
    return {Kind::kSpace, std::min(text.find_first_of("\r\n"), text.size())};
  }
  if (first == '/' && second == '*') {
    return {Kind::kSpace, end_of_comment(text)};
  }
  return first == '$' ? after_dollar(text) : Piece{Kind::kOther, 1};
}

}  // namespace

// A minus belongs to the number after it, unless something comes before that it subtracts from.
void for_each_piece(std::string_view text,
                    absl::FunctionRef<void(PieceKind, std::string_view)> visit) {
  for (bool follows_value = false; !text.empty();) {
    Piece piece = first_piece(text);
    if (text[0] == '-' && !follows_value && text.size() > 1 && is_digit(text[1])) {
      piece = {Kind::kConstant, 1 + end_of_number(text.substr(1))};
    }
    if (piece.kind != Kind::kSpace) {
      follows_value =
          piece.kind != Kind::kOther || is_in_tag(text[0]) || text[0] == ')' || text[0] == ']';
    }
    visit(piece.kind, text.substr(0, piece.size));
    text.remove_prefix(piece.size);
  }
}

}  // namespace baton::sql
