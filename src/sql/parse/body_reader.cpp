#include "sql/parse/body_reader.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/parse/parse.h"
#include "sql/parse/size_check.h"

namespace baton::sql {

// Each worker that runs a body keeps its trees and plans.
void check_body_size(const std::string& body) {
  constexpr std::size_t kMostTokens = 100'000;
  check_size(body);
  std::size_t tokens = 0;
  if (body.size() > kMostTokens) {
    for_each_token(body, [&](const Token& /*token*/) {
      if (++tokens > kMostTokens) {
        throw SqlError(sqlstate::kProgramLimitExceeded,
                       "the body of a function or DO block can have at most {} tokens",
                       kMostTokens);
      }
    });
  }
}

ast::TypeName parse_type(std::string_view text) {
  const ast::ExprPtr expr = parse_expression(fmt::format("CAST(NULL AS {}\n)", text));
  if (expr->as<ast::Cast>() == nullptr) {
    throw SqlError(sqlstate::kSyntaxError, "invalid type name \"{}\"", text);
  }
  return expr->as<ast::Cast>()->type;
}

BodyReader::BodyReader(const std::string& body) : body_(body) {
  check_body_size(body);
  tokens_ = scan_tokens(body);
}

std::size_t BodyReader::offset_of(std::size_t token) const {
  return token < tokens_.size() ? tokens_[token].offset : body_.size();
}

int BodyReader::line() {
  for (; counted_ < offset_of(next_); ++counted_) {
    line_ += body_[counted_] == '\n' ? 1 : 0;
  }
  return line_;
}

bool BodyReader::is(std::string_view mark, std::size_t ahead) const {
  if (next_ + ahead >= tokens_.size()) {
    return false;
  }
  const Token& token = tokens_[next_ + ahead];
  const std::string_view written = std::string_view(body_).substr(token.offset);
  if (absl::ascii_isalpha(mark.front())) {
    return token.is_word(mark) && written.front() != '"';
  }
  return token.kind == Token::Kind::kSymbol && written.starts_with(mark) &&
         (mark != "." || !written.starts_with(".."));
}

bool BodyReader::is_any(Marks marks) const {
  return std::ranges::any_of(marks, [&](std::string_view mark) { return is(mark); });
}

bool BodyReader::take(std::string_view mark) {
  const bool found = is(mark);
  next_ += found ? 1 : 0;
  return found;
}

void BodyReader::expect(std::string_view mark) {
  if (!take(mark)) {
    throw syntax_error();
  }
}

std::string BodyReader::take_text(Token::Kind kind) {
  if (!is_kind(kind)) {
    throw syntax_error();
  }
  return tokens_[next_++].text;
}

std::string BodyReader::take_name() {
  if (!is_name()) {
    throw syntax_error();
  }
  const Token& token = tokens_[next_++];
  const std::size_t end = body_.find_first_not_of("0123456789", token.offset + 1);
  return token.is_word() ? token.text : body_.substr(token.offset, end - token.offset);
}

ast::Names BodyReader::take_path() {
  ast::Names path{take_name()};
  while (take(".")) {
    path.push_back(take_name());
  }
  return path;
}

std::string BodyReader::take_until(Marks marks) {
  const std::size_t first = next_;
  for (int depth = 0;; ++next_) {
    const bool is_field = next_ > first && tokens_[next_ - 1].is_symbol('.') &&
                          body_[tokens_[next_ - 1].offset + 1] != '.' && is_name();
    if (depth == 0 && !is_field && is_any(marks)) {
      return text_between(first, next_);
    }
    depth += is_any({"(", "["}) ? 1 : is_any({")", "]"}) ? -1 : 0;
    if (at_end() || depth < 0 || is(";")) {
      throw syntax_error(depth != 0
                             ? "mismatched parentheses"
                             : fmt::format("missing \"{}\" at end of SQL expression",
                                           absl::AsciiStrToUpper(std::string(*marks.begin()))));
    }
  }
}

std::string BodyReader::text_between(std::size_t first, std::size_t end) const {
  std::string text = body_.substr(offset_of(first), offset_of(end) - offset_of(first));
  absl::StripTrailingAsciiWhitespace(&text);
  return text;
}

SqlError BodyReader::syntax_error(std::string_view problem) const {
  if (at_end()) {
    return {sqlstate::kSyntaxError, "{} at end of input", problem};
  }
  return {sqlstate::kSyntaxError, "{} at or near \"{}\"", problem, text_between(next_, next_ + 1)};
}

}  // namespace baton::sql
