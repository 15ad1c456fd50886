#include "sql/parse/tokens.h"

#include <csetjmp>

#include "runtime/stoppable.h"
// Last, for its macros.
#include "sql/parse/raw_tree.h"

extern "C" {
#include <common/keywords.h>
#include <parser/scanner.h>

// Where the scanner jumps on an error. libpg_query has one for each thread, which PostgreSQL's own
// declaration does not say.
extern __thread sigjmp_buf* error_jump __asm__("PG_exception_stack");

// The linker puts the second in the place of the scanner, for the grammar too.
int scan_token(core_YYSTYPE* value, int* offset,
               core_yyscan_t scanner) __asm__("__real_core_yylex");
int next_token(core_YYSTYPE* value, int* offset,
               core_yyscan_t scanner) __asm__("__wrap_core_yylex");

// A parse that is told to stop finds that its text ends here. Its result is thrown away.
[[gnu::used]] int next_token(core_YYSTYPE* value, int* offset, core_yyscan_t scanner) {
  const int number = scan_token(value, offset, scanner);
  return baton::runtime::is_told_to_stop() ? 0 : number;
}
}

namespace baton::sql {
namespace {

// scanner.h fixes these numbers. Comments, which libpg_query adds, and keywords come after them.
constexpr int kEnd = 0;
constexpr int kIdentifier = 258;
constexpr int kDecimal = 260;
constexpr int kString = 261;
constexpr int kInteger = 266;
constexpr int kLastSymbol = 274;

class Scanner {
 public:
  explicit Scanner(const std::string& text)
      : scanner_(scanner_init(text.c_str(), &state_.core, &ScanKeywords, ScanKeywordTokens)) {}

  // Nothing here may need a destructor, because an error jumps back into it.
  int next(core_YYSTYPE& value, int& offset) {
    sigjmp_buf on_error;
    error_jump = &on_error;
    if (sigsetjmp(on_error, 0) != 0) {
      error_jump = nullptr;
      FlushErrorState();
      return kEnd;
    }
    const int number = next_token(&value, &offset, scanner_);
    error_jump = nullptr;
    return number;
  }

 private:
  raw_tree::MemoryScope memory_;
  struct {
    core_yy_extra_type core;
    std::int64_t token_end;  // libpg_query's struct has this one more field.
  } state_{};
  core_yyscan_t scanner_;
};

Token make_token(int number, const core_YYSTYPE& value, char first, int offset) {
  switch (number) {
    case kIdentifier:
      return {Token::Kind::kIdentifier, value.str, offset};
    case kString:
      return {Token::Kind::kString, value.str, offset};
    case kDecimal:
      return {Token::Kind::kNumber, value.str, offset};
    case kInteger:
      return {Token::Kind::kNumber, std::to_string(value.ival), offset};
    default:
      return number > kLastSymbol ? Token{Token::Kind::kKeyword, value.keyword, offset}
                                  : Token{Token::Kind::kSymbol, {first}, offset};
  }
}

}  // namespace

void for_each_token(const std::string& text, absl::FunctionRef<void(const Token&)> visit) {
  Scanner scanner(text);
  core_YYSTYPE value{};
  int offset = 0;
  while (const int number = scanner.next(value, offset)) {
    const bool is_comment = number > kLastSymbol && (text[offset] == '-' || text[offset] == '/');
    if (!is_comment) {
      visit(make_token(number, value, text[offset], offset));
    }
  }
}

std::vector<Token> scan_tokens(const std::string& text) {
  std::vector<Token> tokens;
  for_each_token(text, [&](const Token& token) { tokens.push_back(token); });
  return tokens;
}

}  // namespace baton::sql
