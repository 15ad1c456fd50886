// PostgreSQL's scanner on its own, for the few jobs that its grammar cannot do for us.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace baton::sql {

struct Token {
  enum class Kind { kKeyword, kIdentifier, kString, kNumber, kSymbol };

  bool is_keyword(std::string_view word) const { return kind == Kind::kKeyword && text == word; }
  bool is_word(std::string_view word) const { return is_word() && text == word; }
  bool is_word() const { return kind == Kind::kKeyword || kind == Kind::kIdentifier; }
  bool is_symbol(char symbol) const { return kind == Kind::kSymbol && text.front() == symbol; }

  Kind kind = Kind::kSymbol;
  // Without quotes, and in lower case for an unquoted word. A symbol has only its first character.
  std::string text;
  int offset = 0;
};

// In a name with dots. The grammar fails with this message for one that has more.
inline constexpr int kMaxNameParts = 32;
inline constexpr const char* kTooManyNameParts = "a name has more than 32 parts";

// Leaves out comments. Stops at the first error, which the parser will find again and report.
// `visit` may throw, but must not yield or parse.
void for_each_token(const std::string& text, absl::FunctionRef<void(const Token&)> visit);

// Identifiers that the grammar gets besides the text's own, by the offset of the parenthesis that
// each follows.
using AddedNames = std::map<int, std::string>;
// Applies to this thread's parses while it lasts, which must not be over a yield.
class AddingNames {
 public:
  explicit AddingNames(const AddedNames& names);
  AddingNames(const AddingNames&) = delete;
  AddingNames& operator=(const AddingNames&) = delete;
  ~AddingNames();
};

std::vector<Token> scan_tokens(const std::string& text);

// A string may go on in a later line, but libpg_query allows no comment before that. Returns
// whether there was any.
bool blank_comments_in_strings(std::string& text);

}  // namespace baton::sql
