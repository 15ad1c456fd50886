#include "sql/parse/size_check.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "sql/parse/operator_runs.h"
#include "sql/parse/parse.h"
#include "sql/parse/tokens.h"

namespace baton::sql {
namespace {

// A chain of this many tokens fits on a fiber's stack, and is far beyond kMaxNestingDepth.
constexpr std::size_t kMaxChainTokens = 16384;

// An upper bound on the tokens along any path down an expression, without building it.
class ChainMeter {
 public:
  std::size_t add(const Token& token) {
    const bool after_dot = std::exchange(after_dot_, token.is_symbol('.'));
    // In `t.end` a keyword is only a name.
    const auto is = [&](std::string_view word) { return !after_dot && token.is_keyword(word); };
    if (token.is_symbol('(') || token.is_symbol('[') || is("case")) {
      open_.push_back({.is_case = is("case")});
    } else if (token.is_symbol(')') || token.is_symbol(']')) {
      while (open_.back().is_case) {  // It was a column's label.
        close();
      }
      close();
    } else if (is("end") && open_.back().is_case) {
      close();
    } else if (is("between")) {
      open_.back().in_between = true;
    } else if (token.is_symbol(',') || token.is_symbol(';') || is("or") || is("when") ||
               (is("and") && !std::exchange(open_.back().in_between, false))) {
      open_.back().own = open_.back().inner = 0;
    }
    Group& group = open_.back();
    group.longest = std::max(group.longest, ++group.own + group.inner);
    return group.longest;
  }

 private:
  struct Group {
    std::size_t own = 0;      // Tokens of the current list item.
    std::size_t inner = 0;    // The longest chain in brackets within that item.
    std::size_t longest = 0;  // Over all items.
    bool in_between = false;  // The next AND is BETWEEN's, and does not end the item.
    bool is_case = false;
  };

  void close() {
    if (open_.size() > 1) {
      const std::size_t closed = open_.back().longest + 1;
      open_.pop_back();
      open_.back().inner = std::max(open_.back().inner, closed);
    }
  }

  std::vector<Group> open_ = {Group{}};
  bool after_dot_ = false;
};

}  // namespace

std::size_t check_size(const std::string& text) {
  check_operator_runs(text);
  if (text.size() <= kMaxChainTokens) {
    return text.size();
  }
  ChainMeter chains;
  std::size_t count = 0;
  for_each_token(text, [&](const Token& token) {
    if (++count > kMaxTokens) {
      throw SqlError(sqlstate::kProgramLimitExceeded, "query has more than {} tokens", kMaxTokens)
          .with_hint("Send it in parts, or use COPY or an array parameter.");
    }
    if (chains.add(token) > kMaxChainTokens) {
      throw nested_too_deeply().at(token.offset);
    }
  });
  return count;
}

}  // namespace baton::sql
