#include "sql/parse/split_limits.h"

#include <algorithm>
#include <initializer_list>
#include <vector>

#include "sql/parse/tokens.h"

namespace baton::sql {
namespace {

// A statement, or the inside of a pair of parentheses.
struct Level {
  int opened_at = 0;
  // Then parentheses hold an expression, a table or one side of a set operation.
  bool is_in_query = false;
  bool has_limit = false;
  bool has_lock_after_limit = false;  // The grammar takes no further limit after that.
};

bool is_among(const Token& token, std::initializer_list<std::string_view> keywords) {
  return std::ranges::any_of(keywords, [&](auto keyword) { return token.is_keyword(keyword); });
}

}  // namespace

bool join_split_limits(std::string& text) {
  std::vector<Level> levels(1);
  std::vector<int> just_closed;  // Both parentheses of each whole query that ends here.
  std::vector<int> needless;
  bool follows_create = false;
  for_each_token(text, [&](const Token& token) {
    if (token.is_symbol(')') && levels.size() > 1) {
      const Level inner = levels.back();
      levels.pop_back();
      if (levels.back().is_in_query || inner.has_lock_after_limit) {
        just_closed.clear();
      } else {
        just_closed.insert(just_closed.end(), {inner.opened_at, token.offset});
      }
      return;
    }
    Level& level = levels.back();
    if (is_among(token, {"limit", "offset", "fetch"})) {
      needless.insert(needless.end(), just_closed.begin(), just_closed.end());
      level.is_in_query = level.has_limit = true;
    } else if (is_among(token, {"select", "values", "union", "intersect", "except", "order"}) ||
               (token.is_keyword("table") && !follows_create)) {
      level.is_in_query = true;
    } else if (token.is_keyword("for")) {
      level.has_lock_after_limit = level.has_limit;
    } else if (token.is_symbol('(')) {
      levels.push_back({token.offset});
    } else if (token.is_symbol(';')) {
      levels.assign(1, {});
    }
    just_closed.clear();
    follows_create = token.is_keyword("create");
  });
  for (const int offset : needless) {
    text[offset] = ' ';
  }
  return !needless.empty();
}

}  // namespace baton::sql
