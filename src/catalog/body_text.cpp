#include "catalog/body_text.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace baton::catalog {
namespace {

bool is_boundary(std::string_view text, std::size_t at) {
  return at >= text.size() || (!absl::ascii_isalnum(text[at]) && text[at] != '_');
}

}  // namespace

bool has_word(std::string_view text, std::string_view word) {
  for (std::size_t at = text.find(word); at != std::string_view::npos;
       at = text.find(word, at + 1)) {
    if (is_boundary(text, at - 1) && is_boundary(text, at + word.size())) {
      return true;
    }
  }
  return false;
}

bool may_name(std::string_view body, std::string_view name) {
  if (has_word(body, name)) {
    return true;
  }
  constexpr std::size_t kShortestStem = 3;
  const std::string_view stem = name.substr(0, kShortestStem);
  for (std::size_t at = body.find(stem, 1); at != std::string_view::npos;
       at = body.find(stem, at + 1)) {
    const std::string_view rest = body.substr(at);
    const auto end = std::ranges::mismatch(rest, name).in1;
    if (is_boundary(body, at - 1) && end != rest.end() && (*end == '\'' || *end == '%')) {
      return has_word(body, "execute");
    }
  }
  return false;
}

std::string_view take_piece(std::string_view& text) {
  const auto through = [&](std::string_view end, std::size_t from) {
    const std::size_t at = text.find(end, from);
    return at == text.npos ? text.size() : at + end.size();
  };
  std::size_t size = 1;
  while ((text[0] == '$' || !is_boundary(text, 0)) && !is_boundary(text, size)) {
    ++size;
  }
  if (text.starts_with("--") || text.starts_with("/*")) {
    size = through(text[0] == '-' ? "\n" : "*/", 2);
  } else if (text[0] == '\'' || text[0] == '"') {
    size = through(text.substr(0, 1), 1);
  } else if (text.starts_with("e'") || text.starts_with("E'")) {
    for (size = 2; size < text.size() && (text[size] != '\'' || text.substr(size, 2) == "''");) {
      size += text[size] == '\\' || text[size] == '\'' ? 2 : 1;
    }
    size = std::min(size + 1, text.size());
  } else if (text[0] == '$' && text.substr(size).starts_with('$')) {
    size = through(text.substr(0, size + 1), size + 1);
  }
  const std::string_view piece = text.substr(0, size);
  text.remove_prefix(size);
  return piece;
}

}  // namespace baton::catalog
