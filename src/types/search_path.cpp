#include "types/search_path.h"

#include <absl/strings/ascii.h>

namespace baton::types {

std::optional<std::vector<std::string>> split_search_path(std::string_view text) {
  std::vector<std::string> schemas(1);
  bool quoted = false;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const char c = text[at];
    if (quoted && text.substr(at).starts_with("\"\"")) {
      schemas.back() += text[++at];
    } else if (c == '"') {
      quoted = !quoted;
    } else if (quoted) {
      schemas.back() += c;
    } else if (c == ',') {
      schemas.emplace_back();
    } else if (!absl::ascii_isspace(c)) {
      schemas.back() += absl::ascii_tolower(c);
    }
  }
  std::erase(schemas, "");
  return quoted ? std::nullopt : std::optional(schemas);
}

}  // namespace baton::types
