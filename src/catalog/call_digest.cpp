#include "catalog/call_digest.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <set>
#include <vector>

#include "catalog/body_text.h"
#include "catalog/source_change.h"
#include "runtime/task.h"

namespace baton::catalog {
namespace {

constexpr std::string_view kDigestStart = " /* calls ";
constexpr std::string_view kDigestEnd = " */";

// Without spaces and comments, and in lower case outside quotes.
std::vector<std::string> tokens_of(std::string_view sql) {
  std::vector<std::string> tokens;
  while (!sql.empty()) {
    const std::string_view piece = take_piece(sql);
    if (!absl::ascii_isspace(piece[0]) && !piece.starts_with("--") && !piece.starts_with("/*")) {
      const bool is_quoted = piece.find_first_of("'\"$") != std::string_view::npos;
      tokens.push_back(is_quoted ? std::string(piece) : absl::AsciiStrToLower(std::string(piece)));
    }
  }
  while (!tokens.empty() && tokens.back() == ";") {
    tokens.pop_back();
  }
  return tokens;
}

// A call is f(...), row.f, or part of a text for EXECUTE.
std::string callable_part_of(const std::vector<std::string>& tokens) {
  const bool executes = std::ranges::count(tokens, "execute") != 0;
  std::string part;
  for (std::size_t i = 0; i < tokens.size(); ++i) {
    const bool is_called = i + 1 < tokens.size() && tokens[i + 1] == "(";
    if (executes || is_called || (i > 0 && tokens[i - 1] == ".")) {
      part += ' ' + absl::AsciiStrToLower(tokens[i]);
    }
  }
  return part;
}

}  // namespace

std::string digest_of_calls(std::string_view sql, std::span<const FunctionText> functions) {
  std::vector<std::string> callers{callable_part_of(tokens_of(sql))};
  std::set<const FunctionText*> reached;
  std::multiset<std::string> texts;
  for (std::size_t next = 0; next < callers.size(); ++next, runtime::yield_point()) {
    for (const FunctionText& each : functions) {
      if (may_name(callers[next], absl::AsciiStrToLower(each.name)) &&
          reached.insert(&each).second) {
        const std::vector<std::string> tokens = tokens_of(each.arguments + ';' + each.body);
        callers.push_back(callable_part_of(tokens));
        texts.insert(fmt::format("{} {} {} {} {}", each.name, each.result, each.is_strict,
                                 each.settings, absl::StrJoin(tokens, " ")));
      }
    }
  }
  return texts.empty() ? "" : SourceChange::digest_of(absl::StrJoin(texts, "\n"));
}

std::string with_digest_of_calls(std::string sql, std::span<const FunctionText> functions) {
  const std::string digest = digest_of_calls(sql, functions);
  return digest.empty() ? std::move(sql)
                        : fmt::format("{}{}{}{}", sql, kDigestStart, digest, kDigestEnd);
}

DigestedSql split_digest(std::string_view text) {
  const std::size_t at = text.rfind(kDigestStart);
  if (!text.ends_with(kDigestEnd) || at == std::string_view::npos) {
    return {text, {}};
  }
  text.remove_suffix(kDigestEnd.size());
  return {text.substr(0, at), text.substr(std::min(at + kDigestStart.size(), text.size()))};
}

}  // namespace baton::catalog
