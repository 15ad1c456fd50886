// A body's tokens, and the SQL that lies between them. Private to routine_body.cpp.
#pragma once

#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "sql/ast/expr.h"
#include "sql/parse/tokens.h"

namespace baton::sql {

// Throws 54000 for a body of too many tokens.
void check_body_size(const std::string& body);

// Throws 42601 unless the text is one type's name.
ast::TypeName parse_type(std::string_view text);

class BodyReader {
 public:
  using Marks = std::initializer_list<std::string_view>;

  explicit BodyReader(const std::string& body);

  bool at_end() const { return next_ == tokens_.size(); }
  std::size_t place() const { return next_; }
  void go_to(std::size_t place) { next_ = place; }
  int line();

  // A mark is a word in lower case, which then has no quotes, or the start of a symbol.
  bool is(std::string_view mark, std::size_t ahead = 0) const;
  bool is_any(Marks marks) const;
  bool is_kind(Token::Kind kind) const { return !at_end() && tokens_[next_].kind == kind; }
  bool is_name() const { return (!at_end() && tokens_[next_].is_word()) || is("$"); }
  bool take(std::string_view mark);
  void expect(std::string_view mark);
  std::string take_text(Token::Kind kind);
  std::string take_name();  // Or a parameter, such as $1.
  ast::Names take_path();

  // The text up to the first of the marks that stands outside all brackets.
  std::string take_until(Marks marks);
  std::string text_between(std::size_t first, std::size_t end) const;

  SqlError syntax_error(std::string_view problem = "syntax error") const;

 private:
  std::size_t offset_of(std::size_t token) const;

  const std::string& body_;
  std::vector<Token> tokens_;
  std::size_t next_ = 0;
  std::size_t counted_ = 0;  // The bytes whose lines have been counted.
  int line_ = 1;
};

}  // namespace baton::sql
