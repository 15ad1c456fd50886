#include "sql/parse/wait_for.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <span>
#include <utility>

#include "sql/parse/parse.h"
#include "sql/parse/tokens.h"

namespace baton::sql {
namespace {

// Reads one statement's tokens, after WAIT FOR.
class WaitParser {
 public:
  WaitParser(std::string_view text, std::span<const Token> tokens, int end_offset)
      : text_(text), tokens_(tokens), end_offset_(end_offset) {}

  ast::WaitForLsn parse() {
    expect(accept_word("lsn"));
    ast::WaitForLsn wait;
    if (!accept_first_parameter()) {
      expect(next_is(Token::Kind::kString));
      wait.position = take_value();
    }
    if (accept_word("with")) {
      expect(accept_symbol('('));
      do {
        wait.options.push_back(take_option());
      } while (accept_symbol(','));
      expect(accept_symbol(')'));
    }
    expect(tokens_.empty());
    return wait;
  }

 private:
  ast::Option take_option() {
    expect(!tokens_.empty() && tokens_.front().is_word());
    const int offset = tokens_.front().offset;
    ast::Option option{.name = take_value(), .offset = offset};
    if (accept_symbol('-')) {
      expect(next_is(Token::Kind::kNumber));
      option.value = "-" + take_value();
    } else if (!tokens_.empty() && !next_is(Token::Kind::kSymbol)) {
      option.value = take_value();
    }
    return option;
  }

  std::string take_value() { return std::exchange(tokens_, tokens_.subspan(1)).front().text; }

  bool next_is(Token::Kind kind) const { return !tokens_.empty() && tokens_.front().kind == kind; }
  bool accept_word(std::string_view word) {
    return skip_if(!tokens_.empty() && tokens_.front().is_word(word));
  }
  bool accept_symbol(char symbol) {
    return skip_if(!tokens_.empty() && tokens_.front().is_symbol(symbol));
  }
  bool accept_first_parameter() {
    const std::string_view rest = tokens_.empty() ? "" : text_.substr(tokens_.front().offset);
    return rest.starts_with("$1") && (rest.size() == 2 || !absl::ascii_isdigit(rest[2])) &&
           accept_symbol('$');
  }
  bool skip_if(bool matches) {
    tokens_ = tokens_.subspan(matches ? 1 : 0);
    return matches;
  }

  void expect(bool found) const {
    if (found) {
      return;
    }
    if (tokens_.empty()) {
      throw SqlError(sqlstate::kSyntaxError, "syntax error at end of input").at(end_offset_);
    }
    throw SqlError(sqlstate::kSyntaxError, "syntax error at or near \"{}\"", tokens_.front().text)
        .at(tokens_.front().offset);
  }

  std::string_view text_;
  std::span<const Token> tokens_;
  int end_offset_;
};

}  // namespace

std::vector<ast::Statement> take_wait_statements(std::string& text) {
  std::vector<ast::Statement> waits;
  const std::vector<Token> tokens = scan_tokens(text);
  for (auto first = tokens.begin(); first != tokens.end();) {
    const auto last =
        std::find_if(first, tokens.end(), [](const Token& token) { return token.is_symbol(';'); });
    if (last - first >= 2 && first[0].is_word("wait") && first[1].is_word("for")) {
      const std::size_t start = first->offset;
      const std::size_t end = last == tokens.end() ? text.size() : last->offset;
      waits.push_back({WaitParser(text, {first + 2, last}, end).parse(), start, end - start});
      std::fill(text.begin() + start, text.begin() + end, ' ');
    }
    first = last == tokens.end() ? last : last + 1;
  }
  return waits;
}

}  // namespace baton::sql
