#include "cli/dump/sql_text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "cli/client/connection.h"
#include "types/search_path.h"

namespace baton::cli {

const sql::Token& SqlText::operator[](std::size_t number) const {
  static const sql::Token none{sql::Token::Kind::kString};
  return number < size() ? tokens_[number] : none;
}

std::string SqlText::text(Span span) const {
  const auto offset = [&](std::size_t number) -> std::size_t {
    return number < size() ? tokens_[number].offset : text_.size();
  };
  std::string part = text_.substr(offset(span.from), offset(span.to) - offset(span.from));
  absl::StripTrailingAsciiWhitespace(&part);
  return part;
}

std::size_t SqlText::after_group(std::size_t open) const {
  std::size_t at = open + 1;
  for (std::size_t depth = 1; depth > 0 && at < size(); ++at) {
    depth += tokens_[at].is_symbol('(') ? 1 : 0;
    depth -= tokens_[at].is_symbol(')') ? 1 : 0;
  }
  return at;
}

std::size_t SqlText::find(Span span, std::string_view word) const {
  std::size_t at = span.from;
  while (at < span.to && !(*this)[at].is_keyword(word)) {
    at = (*this)[at].is_symbol('(') ? after_group(at) : at + 1;
  }
  return std::min(at, span.to);
}

TableText::TableText(const SqlText& sql) {
  constexpr std::size_t kName = 2;
  constexpr std::size_t kOpen = 5;
  const std::size_t close = sql.after_group(kOpen) - 1;
  name = sql.text({kName, kOpen});
  options = sql.text({close + 1, sql.size()});
  for (std::size_t at = kOpen + 1; at < close; ++at) {
    const std::size_t from = at;
    while (at < close && !sql[at].is_symbol(',')) {
      at = sql[at].is_symbol('(') ? sql.after_group(at) : at + 1;
    }
    elements.push_back({from, at});
  }
}

std::string TableText::with(const std::vector<std::string>& new_elements) const {
  return fmt::format("CREATE TABLE {} ({}){}{}", name, fmt::join(new_elements, ", "),
                     options.empty() ? "" : " ", options);
}

SqlText::Span default_in(const SqlText& sql, SqlText::Span element) {
  std::size_t word = sql.find(element, "default");
  word = word != element.to && sql[word + 1].is_symbol('(') ? word : element.to;
  return {word, word == element.to ? word : sql.after_group(word + 1)};
}

std::string without_default(const SqlText& sql, SqlText::Span element) {
  const SqlText::Span clause = default_in(sql, element);
  return sql.text({element.from, clause.from}) + " " + sql.text({clause.to, element.to});
}

std::vector<Object> qualified_names(const std::string& sql) {
  const SqlText text(sql);
  std::vector<Object> names;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (text[at].is_word() && text[at + 1].is_symbol('.') && text[at + 2].is_word()) {
      names.push_back({text[at].text, text[at + 2].text});
    }
  }
  return names;
}

std::string quote_path(std::string_view stored) {
  std::vector<std::string> schemas =
      types::split_search_path(stored).value_or(std::vector<std::string>());
  for (std::string& schema : schemas) {
    schema = quote_literal(schema);
  }
  return schemas.empty() ? "''" : fmt::to_string(fmt::join(schemas, ", "));
}

}  // namespace baton::cli
