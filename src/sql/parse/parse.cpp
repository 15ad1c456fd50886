#include "sql/parse/parse.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "sql/parse/missing_aliases.h"
#include "sql/parse/size_check.h"
#include "sql/parse/split_limits.h"
#include "sql/parse/tokens.h"
#include "sql/parse/wait_for.h"
#include "sql/parse/whole_rows.h"
// Last, for its macros.
#include "sql/parse/convert.h"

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
  const SqlState state = message.starts_with("frame ")            ? sqlstate::kWindowingError
                         : message.starts_with(kTooManyNameParts) ? sqlstate::kProgramLimitExceeded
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

struct Origin {
  bool is_catalog = false;
  std::string_view database;
};

// A refused statement stays as the last, with only its place.
Script parse_with_grammar(const std::string& text, const AddedNames& aliases, Origin origin) {
  Script script;
  std::vector<ast::Statement>& statements = script.statements;
  bool is_known = true;
  {
    const raw_tree::MemoryScope memory;
    raw_tree::parsed_text = text;
    raw_tree::own_database = origin.database;
    raw_tree::reads_catalog = origin.is_catalog;
    const AddingNames adding(aliases);
    const PgQueryInternalParsetreeAndError parsed = pg_query_raw_parse(text.c_str());
    free(parsed.stderr_buffer);
    if (parsed.error != nullptr) {
      const absl::Cleanup free_error = [&] { pg_query_free_error(parsed.error); };
      throw grammar_error(*parsed.error, text);
    }
    for (int i = 0; i < list_length(parsed.tree) && is_known && !script.refusal; ++i) {
      const RawStmt& raw = *raw_tree::nth<RawStmt>(parsed.tree, i);
      ast::Statement& statement = statements.emplace_back();
      statement.offset = raw.stmt_location;
      statement.length = raw.stmt_len > 0 ? raw.stmt_len : text.size() - statement.offset;
      try {
        std::optional<ast::Statement> converted =
            origin.is_catalog && raw.stmt->type == T_SelectStmt
                ? ast::Statement{.node = raw_tree::convert_query(raw.stmt,
                                                                 raw_tree::Depth::of_stored_text())}
                : raw_tree::convert_statement(*raw.stmt);
        is_known = converted.has_value();
        if (converted) {
          statement.node = std::move(converted->node);
        }
      } catch (const SqlError& error) {
        script.refusal = error;
      }
    }
  }
  // The scanner opens its own memory scope, and they do not nest.
  if (!is_known) {
    const ast::Statement& last = statements.back();
    script.refusal = unsupported_statement(text.substr(last.offset, last.length), last.offset);
  }
  return script;
}

// Mends the three kinds of valid text that libpg_query refuses. Offsets stay as they are.
Script parse_mending(std::string& text, Origin origin) {
  AddedNames aliases;
  for (bool has_joined = false, has_blanked = false;;) {
    try {
      return parse_with_grammar(text, aliases, origin);
    } catch (const SqlError& error) {
      if (supply_alias(error, text, aliases)) {
        continue;
      }
      if (error.message.starts_with("syntax error") && !std::exchange(has_blanked, true) &&
          blank_comments_in_strings(text)) {
        continue;
      }
      if (error.message != "multiple limit options not allowed") {
        throw;
      }
    }
    if (std::exchange(has_joined, true) || !join_split_limits(text)) {
      throw unsupported("LIMIT and OFFSET with both a parenthesis and another clause between them")
          .with_hint("Write them next to each other.");
    }
  }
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
  Script script = parse_script(text, [](std::size_t /*tokens*/) {});
  if (script.refusal) {
    throw *std::move(script.refusal);
  }
  return std::move(script.statements);
}

Script parse_script(std::string_view text, absl::FunctionRef<void(std::size_t)> admit,
                    std::string_view database) {
  std::string terminated(text);
  admit(check_size(terminated));
  std::vector<ast::Statement> waits;
  Script script;
  try {
    script = parse_mending(terminated, {.database = database});
  } catch (const SqlError& error) {
    if (error.state == sqlstate::kSyntaxError && mentions_wait(terminated)) {
      waits = take_wait_statements(terminated);
    }
    if (waits.empty()) {
      throw;
    }
  }
  if (!waits.empty()) {
    script = parse_mending(terminated, {.database = database});
    const std::size_t end = script.refusal ? script.statements.back().offset : text.size();
    std::ranges::copy_if(waits, std::back_inserter(script.statements),
                         [&](const ast::Statement& wait) { return wait.offset < end; });
    std::ranges::sort(script.statements, {}, &ast::Statement::offset);
  }
  if (script.refusal) {
    script.statements.pop_back();
  }
  return script;
}

ast::QueryPtr parse_query(std::string_view text) {
  std::string terminated = keep_whole_rows(text);
  check_size(terminated);
  const auto [statements, refusal] = parse_mending(terminated, {.is_catalog = true});
  if (refusal) {
    throw SqlError(*refusal);
  }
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
