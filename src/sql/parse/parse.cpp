#include "sql/parse/parse.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "sql/parse/size_check.h"
#include "sql/parse/tokens.h"
#include "sql/parse/wait_for.h"
// Last, for its macros.
#include "sql/parse/convert.h"
#include "sql/parse/do_block.h"

namespace baton::sql {
namespace {

// PostgreSQL counts characters from one.
int byte_offset(std::string_view text, int character) {
  for (std::size_t i = 0; i < text.size(); ++i) {
    if ((text[i] & 0xC0) != 0x80 && --character == 0) {
      return i;
    }
  }
  return character > 0 ? static_cast<int>(text.size()) : -1;
}

// libpg_query keeps the message but not its SQLSTATE.
SqlError grammar_error(const PgQueryError& error, std::string_view text) {
  const std::string_view message = error.message;
  if (message.starts_with("memory exhausted")) {
    return nested_too_deeply();
  }
  const SqlState state = message.starts_with("frame ") ? sqlstate::kWindowingError
                         : message.starts_with("invalid byte sequence")
                             ? sqlstate::kCharacterNotInRepertoire
                             : sqlstate::kSyntaxError;
  return SqlError(state, "{}", message).at(byte_offset(text, error.cursorpos));
}

// Names a statement by its first words, such as CREATE EVENT TRIGGER.
SqlError unsupported_statement(const std::string& statement, int offset) {
  static constexpr std::array kWordsThatGoOn = {
      "create",  "alter",   "drop",       "or",     "replace", "materialized",
      "foreign", "event",   "text",       "search", "access",  "default",
      "data",    "refresh", "constraint", "set",    "import",  "large"};
  std::string name;
  for (const Token& token : scan_tokens(statement)) {
    name += (name.empty() ? "" : " ") + absl::AsciiStrToUpper(token.text);
    if (std::ranges::none_of(kWordsThatGoOn, [&](auto word) { return token.is_word(word); })) {
      break;
    }
  }
  const bool partly_supported = name == "ALTER TABLE" || name == "ALTER INDEX" ||
                                name == "ALTER VIEW" || name == "ALTER SEQUENCE" ||
                                name == "CREATE TYPE" || name == "ALTER TYPE";
  return unsupported(partly_supported ? "this form of " + name : name).at(offset);
}

std::string body_of(const DoStmt& statement) {
  std::string body;
  for (const ast::Option& option : raw_tree::convert_options(statement.args)) {
    if (option.name == "language" && option.value != "plpgsql") {
      throw unsupported("DO in this language");
    }
    body = option.name == "as" ? option.value.value_or("") : body;
  }
  return body;
}

std::vector<ast::Statement> parse_with_grammar(const std::string& text) {
  std::vector<std::pair<std::size_t, std::string>> blocks;  // Each DO's place and body.
  bool complete = false;
  std::vector<ast::Statement> statements;
  std::size_t offset = 0;
  std::size_t length = 0;
  {
    const raw_tree::MemoryScope memory;
    const PgQueryInternalParsetreeAndError parsed = pg_query_raw_parse(text.c_str());
    free(parsed.stderr_buffer);
    if (parsed.error != nullptr) {
      const absl::Cleanup free_error = [&] { pg_query_free_error(parsed.error); };
      throw grammar_error(*parsed.error, text);
    }
    for (int i = 0; i < list_length(parsed.tree); ++i) {
      const RawStmt& raw = *raw_tree::nth<RawStmt>(parsed.tree, i);
      offset = raw.stmt_location;
      length = raw.stmt_len > 0 ? raw.stmt_len : text.size() - offset;
      std::optional<ast::Statement> statement = raw_tree::convert_statement(*raw.stmt);
      if (!statement) {
        break;
      }
      if (raw.stmt->type == T_DoStmt) {
        blocks.emplace_back(statements.size(), body_of(raw_tree::as<DoStmt>(raw.stmt)));
      }
      statements.push_back({std::move(statement->node), offset, length});
    }
    complete = std::ssize(statements) == list_length(parsed.tree);
  }
  // The scanner opens its own memory scope, and they do not nest.
  if (!complete) {
    throw unsupported_statement(text.substr(offset, length), offset);
  }
  for (const auto& [place, body] : blocks) {
    statements[place].node = ast::Ddl(parse_do_block(body));
  }
  return statements;
}

bool mentions_wait(const std::string& text) {
  return absl::AsciiStrToLower(text).find("wait") != std::string::npos;
}

const ast::Expr& only_target(const ast::Query& query) {
  const auto* select = query.as<ast::Select>();
  if (select == nullptr || select->targets.size() != 1) {
    throw SqlError(sqlstate::kSyntaxError, "expected one expression");
  }
  return *select->targets.front().expr;
}

}  // namespace

SqlError nested_too_deeply() {
  return SqlError(sqlstate::kStatementTooComplex, "stack depth limit exceeded")
      .with_detail(fmt::format("A statement can nest {} levels deep. A subquery, join or set "
                               "operation counts as four.",
                               kMaxNestingDepth));
}

std::vector<ast::Statement> parse(std::string_view text) {
  return parse(text, [](std::size_t /*tokens*/) {});
}

std::vector<ast::Statement> parse(std::string_view text,
                                  absl::FunctionRef<void(std::size_t)> admit) {
  std::string terminated(text);
  admit(check_size(terminated));
  std::vector<ast::Statement> waits;
  try {
    return parse_with_grammar(terminated);
  } catch (const SqlError& error) {
    if (error.state == sqlstate::kSyntaxError && mentions_wait(terminated)) {
      waits = take_wait_statements(terminated);
    }
    if (waits.empty()) {
      throw;
    }
  }
  std::vector<ast::Statement> statements = parse_with_grammar(terminated);
  statements.insert(statements.end(), waits.begin(), waits.end());
  std::ranges::sort(statements, {}, &ast::Statement::offset);
  return statements;
}

ast::QueryPtr parse_query(std::string_view text) {
  const std::vector<ast::Statement> statements = parse(text);
  if (statements.size() != 1 || statements.front().as<ast::QueryPtr>() == nullptr) {
    throw SqlError(sqlstate::kSyntaxError, "expected one query");
  }
  return *statements.front().as<ast::QueryPtr>();
}

ast::ExprPtr parse_expression(std::string_view text) {
  const ast::QueryPtr query = parse_query(fmt::format("SELECT {}", text));
  return {query, &only_target(*query)};
}

}  // namespace baton::sql
