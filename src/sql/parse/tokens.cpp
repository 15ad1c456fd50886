#include "sql/parse/tokens.h"

#include <algorithm>
#include <csetjmp>
#include <utility>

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
constexpr int kLineComment = 275;
constexpr int kBlockComment = 276;

// The grammar copies a setting's whole name for each of its parts, and frees none of the copies.
void count_name_parts(int number, core_yyscan_t scanner) {
  thread_local int dots = 0;
  thread_local bool is_after_dot = false;
  const bool is_dot = number == '.';
  dots = is_dot ? dots + 1 : (is_after_dot ? dots : 0);
  is_after_dot = is_dot;
  if (dots >= kMaxNameParts) {
    dots = 0;
    scanner_yyerror(kTooManyNameParts, scanner);
  }
}

thread_local const AddedNames* added_names = nullptr;
thread_local const AddedNames::value_type* name_due = nullptr;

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
    const int number = scan_token(&value, &offset, scanner_);
    error_jump = nullptr;
    return runtime::is_told_to_stop() ? kEnd : number;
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

AddingNames::AddingNames(const AddedNames& names) {
  added_names = names.empty() ? nullptr : &names;
}

AddingNames::~AddingNames() {
  added_names = nullptr;
  name_due = nullptr;
}

void for_each_token(const std::string& text, absl::FunctionRef<void(const Token&)> visit) {
  Scanner scanner(text);
  core_YYSTYPE value{};
  int offset = 0;
  while (const int number = scanner.next(value, offset)) {
    if (number != kLineComment && number != kBlockComment) {
      visit(make_token(number, value, text[offset], offset));
    }
  }
}

std::vector<Token> scan_tokens(const std::string& text) {
  std::vector<Token> tokens;
  for_each_token(text, [&](const Token& token) { tokens.push_back(token); });
  return tokens;
}

bool blank_comments_in_strings(std::string& text) {
  Scanner scanner(text);  // It has its own copy.
  core_YYSTYPE value{};
  int offset = 0;
  bool has_changed = false;
  bool is_after_string = false;
  int first_comment = 0;
  while (const int number = scanner.next(value, offset)) {
    if (number == kLineComment) {
      first_comment = first_comment > 0 ? first_comment : offset;
      continue;
    }
    if (is_after_string && first_comment > 0 && text[offset] == '\'') {
      std::fill(&text[first_comment], &text[offset], '\n');
      has_changed = true;
    }
    is_after_string = number == kString || number == kString + 1;  // The second is U&'...'.
    first_comment = 0;
  }
  return has_changed;
}

}  // namespace baton::sql

// The grammar must not see comments, since it looks one token ahead after NOT, NULLS and WITH.
// A parse that is told to stop finds that its text ends here. Its result is thrown away.
[[gnu::used]] int next_token(core_YYSTYPE* value, int* offset, core_yyscan_t scanner) {
  using namespace baton;
  if (const auto* name = std::exchange(sql::name_due, nullptr)) {
    *offset = name->first;
    value->str = const_cast<char*>(name->second.c_str());
    return sql::kIdentifier;
  }
  int number = sql::kLineComment;
  while (number == sql::kLineComment || number == sql::kBlockComment) {
    number = runtime::is_told_to_stop() ? sql::kEnd : scan_token(value, offset, scanner);
  }
  sql::count_name_parts(number, scanner);
  if (number == ')' && sql::added_names != nullptr) {
    const auto found = sql::added_names->find(*offset);
    sql::name_due = found != sql::added_names->end() ? &*found : nullptr;
  }
  return number;
}
