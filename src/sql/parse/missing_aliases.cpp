#include "sql/parse/missing_aliases.h"

#include <absl/strings/ascii.h>

namespace baton::sql {

bool supply_alias(const SqlError& error, const std::string& text, AddedNames& names) {
  if (!error.message.ends_with(" in FROM must have an alias")) {
    return false;
  }
  constexpr std::size_t kMostParsedBytes = 32 << 20;
  if (names.size() * text.size() > kMostParsedBytes) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "too many subqueries in FROM have no alias")
        .with_hint("Give them aliases, or send fewer statements at once.")
        .at(error.offset);
  }
  int depth = 0;
  int end = -1;
  for_each_token(text, [&](const Token& token) {
    if (token.offset >= error.offset && end < 0) {
      depth += token.is_symbol('(') ? 1 : (token.is_symbol(')') ? -1 : 0);
      end = depth == 0 && token.is_symbol(')') ? token.offset : -1;
    }
  });
  // Nothing in the text can mean it, or clash with it.
  const std::string lower = absl::AsciiStrToLower(text);
  std::string stem = "unnamed_subquery";
  for (int tries = 0; tries < 32 && lower.find(stem) != std::string::npos; ++tries) {
    stem += '_';
  }
  return end >= 0 &&
         names.emplace(end, names.empty() ? stem : fmt::format("{}_{}", stem, names.size())).second;
}

}  // namespace baton::sql
