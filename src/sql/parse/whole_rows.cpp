#include "sql/parse/whole_rows.h"

#include <vector>

#include "sql/parse/tokens.h"

namespace baton::sql {
namespace {

// The token after the `name.*` that is the whole of the list's item at `first`, or else `first`.
std::size_t after_star(const std::vector<Token>& tokens, std::size_t first) {
  std::size_t at = first;
  while (at + 3 < tokens.size() && tokens[at].is_word() && tokens[at + 1].is_symbol('.')) {
    at += 2;
  }
  const bool is_star = at > first && tokens[at].is_symbol('*') &&
                       (tokens[at + 1].is_symbol(',') || tokens[at + 1].is_symbol(')'));
  return is_star ? at + 1 : first;
}

}  // namespace

std::string keep_whole_rows(std::string_view stored) {
  std::string text(stored);
  if (text.find(".*") == text.npos || text.find("VALUES (") == text.npos) {
    return text;
  }
  const std::vector<Token> tokens = scan_tokens(text);
  std::vector<bool> is_row;  // For each parenthesis that is open.
  std::size_t next_row = tokens.size();
  for (std::size_t at = 0; at + 1 < tokens.size(); ++at) {
    const Token& token = tokens[at];
    if (token.is_keyword("values")) {
      next_row = at + 1;
    } else if (token.is_symbol('(') || token.is_symbol('[')) {
      is_row.push_back(at == next_row);
    } else if ((token.is_symbol(')') || token.is_symbol(']')) && !is_row.empty()) {
      next_row = is_row.back() && tokens[at + 1].is_symbol(',') ? at + 2 : next_row;
      is_row.pop_back();
    }
    if (is_row.empty() || !is_row.back() || !(token.is_symbol('(') || token.is_symbol(','))) {
      continue;
    }
    if (const std::size_t end = after_star(tokens, at + 1); end != at + 1) {
      const std::size_t added = text.size() - stored.size();
      text.insert(tokens[end].offset + added, ")");
      text.insert(tokens[at + 1].offset + added, "COALESCE(");
    }
  }
  return text;
}

}  // namespace baton::sql
