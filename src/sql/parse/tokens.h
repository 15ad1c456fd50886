// PostgreSQL's scanner on its own, for the few jobs that its grammar cannot do for us.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace baton::sql {

struct Token {
  enum class Kind { kWord, kString, kNumber, kOther };

  bool is_word(std::string_view word) const;

  Kind kind = Kind::kOther;
  std::string_view text;  // As written.
  int offset = 0;
};

// The tokens point into `text`, and leave out comments. There are none if the scanner finds an
// error, which is left for the parser to report.
std::vector<Token> scan_tokens(const std::string& text);

}  // namespace baton::sql
