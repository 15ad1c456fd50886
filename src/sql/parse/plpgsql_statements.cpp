// Assignments, RAISE, and the statements that run SQL.
#include <algorithm>
#include <array>
#include "sql/parse/conditions.h"
#include "sql/parse/plpgsql_parser.h"

namespace baton::sql::plpgsql {

bool Parser::is_assignment() {
  if (!in_.is_name()) {
    return false;
  }
  std::size_t ahead = 1;
  while (in_.is(".", ahead)) {
    ahead += 2;
  }
  return in_.is(":=", ahead) || in_.is("=", ahead) || in_.is("[", ahead);
}

pl::Target Parser::target_of(const ast::Names& path) const {
  const pl::Program::Found found = find_variable(path);
  if (const pl::Variable& variable = program_.variables[found.variable]; variable.constant) {
    throw SqlError(SqlState{"22005"}, "variable \"{}\" is declared CONSTANT", variable.name);
  }
  return {found.variable, {path.begin() + static_cast<std::ptrdiff_t>(found.parts), path.end()}};
}

std::vector<pl::Target> Parser::read_targets() {
  std::vector<pl::Target> targets;
  do {
    targets.push_back(target_of(in_.take_path()));
  } while (in_.take(","));
  return targets;
}

void Parser::expect_assignment() {
  if (!in_.take(":=")) {
    in_.expect("=");
  }
}

pl::Assign Parser::read_assignment() {
  pl::Target target = target_of(in_.take_path());
  while (in_.take("[")) {
    target.subscripts.push_back(read_expression({"]", ":"}));
    if (!in_.take("]") || in_.is(".")) {
      throw unsupported("assignment to a slice, or to a field of an element,");
    }
  }
  expect_assignment();
  return {std::move(target), read_expression({";"})};
}

pl::Source Parser::read_source(std::string_view end) {
  if (!in_.take("execute")) {
    return {add_statement(in_.take_until({end}))};
  }
  pl::Source source{read_expression({end, "using"}), true};
  if (in_.take("using")) {
    source.arguments = read_list({end, ","});
  }
  return source;
}

pl::Raise Parser::read_raise() {
  constexpr std::array kLevels{"debug", "log", "info", "notice", "warning", "exception"};
  pl::Raise raise{.is_again = in_.is(";")};
  const auto* level = std::ranges::find_if(kLevels, [&](auto word) { return in_.take(word); });
  if (level != kLevels.end()) {
    raise.level = static_cast<pl::Raise::Level>(level - kLevels.begin());
  }
  if (in_.is_kind(Token::Kind::kString)) {
    read_format(raise);
  } else if (in_.take("sqlstate")) {
    raise.condition = raise.code = read_code();
  } else if (!raise.is_again && !in_.is("using")) {
    raise.condition = in_.take_name();
    raise.code = codes_of_condition(raise.condition).front();
  }
  for (bool more = in_.take("using"); more; more = in_.take(",")) {
    if (!in_.is_any({"errcode", "message", "detail", "hint", "column", "constraint", "datatype",
                     "table", "schema"})) {
      throw in_.syntax_error("unrecognized RAISE statement option");
    }
    std::string name = in_.take_name();
    expect_assignment();
    raise.options.push_back({std::move(name), read_expression({";", ","})});
  }
  return raise;
}

void Parser::read_into(pl::Run& run) {
  if (!run.into.empty()) {
    throw in_.syntax_error("INTO specified more than once");
  }
  run.strict = in_.take("strict");
  run.into = read_targets();
}

pl::Run Parser::read_execute() {
  pl::Run run{.source = {read_expression({";", "into", "using"}), true}, .discards_rows = true};
  while (!in_.is(";")) {
    if (in_.take("into")) {
      read_into(run);
    } else {
      in_.expect("using");
      run.source.arguments = read_list({";", ",", "into"});
    }
  }
  return run;
}

pl::Run Parser::read_statement() {
  pl::Run run;
  std::string text;
  std::size_t start = in_.place();
  while (!in_.is(";") && !in_.at_end()) {
    const std::size_t place = in_.place();
    if (in_.take("into")) {
      text += in_.text_between(start, place) + "\n";
      read_into(run);
      start = in_.place();
    } else {
      const bool skips = (in_.is_any({"insert", "merge", "."}) && in_.is("into", 1));
      in_.go_to(place + (skips ? 2 : 1));
    }
  }
  run.source.sql = add_statement(text + in_.text_between(start, in_.place()));
  return run;
}

pl::GetDiagnostics Parser::read_diagnostics() {
  pl::GetDiagnostics get{.stacked = !in_.take("current") && in_.take("stacked")};
  in_.expect("diagnostics");
  do {
    pl::Target target = target_of(in_.take_path());
    expect_assignment();
    const bool is_current = in_.is_any({"row_count", "pg_context"});
    if (!is_current &&
        !in_.is_any({"returned_sqlstate", "column_name", "constraint_name", "pg_datatype_name",
                     "message_text", "table_name", "schema_name", "pg_exception_detail",
                     "pg_exception_hint", "pg_exception_context"})) {
      throw in_.syntax_error("unrecognized GET DIAGNOSTICS item");
    }
    if (is_current == get.stacked && !in_.is("pg_context")) {
      throw in_.syntax_error("diagnostics item is not allowed in this form of GET DIAGNOSTICS");
    }
    get.items.push_back({std::move(target), in_.take_name()});
  } while (in_.take(","));
  return get;
}

pl::EndTransaction Parser::read_transaction_end() {
  pl::EndTransaction end{.commits = in_.take_name() == "commit"};
  if (in_.take("and")) {
    end.chain = !in_.take("no");
    in_.expect("chain");
  }
  return end;
}

}  // namespace baton::sql::plpgsql
