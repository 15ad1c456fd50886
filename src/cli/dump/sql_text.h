// Finding one's way in the SQL that a dump holds, by its tokens, so that no name or value can pass
// for anything else.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cli/dump/manifest.h"
#include "sql/parse/tokens.h"

namespace baton::cli {

class SqlText {
 public:
  explicit SqlText(std::string text) : text_(std::move(text)), tokens_(sql::scan_tokens(text_)) {}

  // Tokens by their numbers.
  struct Span {
    std::size_t from = 0;
    std::size_t to = 0;
  };

  std::size_t size() const { return tokens_.size(); }
  // Past the end, a token that is no word or symbol.
  const sql::Token& operator[](std::size_t number) const;
  // As it is written, without the space after it.
  std::string text(Span span) const;
  // The token after the parenthesis that closes the one at `open`.
  std::size_t after_group(std::size_t open) const;
  // The first such word that is outside any parentheses of the span, or its end.
  std::size_t find(Span span, std::string_view word) const;

 private:
  std::string text_;
  std::vector<sql::Token> tokens_;
};

// A CREATE TABLE, cut into its columns and constraints.
struct TableText {
  explicit TableText(const SqlText& sql);
  std::string with(const std::vector<std::string>& new_elements) const;

  std::string name;
  std::vector<SqlText::Span> elements;
  std::string options;
};

// For a column among those elements. The span is empty if it has no default.
SqlText::Span default_in(const SqlText& sql, SqlText::Span element);
std::string without_default(const SqlText& sql, SqlText::Span element);

// Each two words with a dot between them, in order.
std::vector<Object> qualified_names(const std::string& sql);

// A search path as a server stores it, as the values of a SET.
std::string quote_path(std::string_view stored);

}  // namespace baton::cli
