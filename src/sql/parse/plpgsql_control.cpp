// Sequences of steps, conditions, loops and RETURN.
#include <absl/strings/numbers.h>
#include <algorithm>
#include <array>
#include "sql/parse/convert.h"
#include "sql/parse/plpgsql_parser.h"

namespace baton::sql::plpgsql {

pl::Steps Parser::read_steps(BodyReader::Marks ends) {
  if (++depth_ > kDeepestNesting) {
    throw nested_too_deeply();
  }
  pl::Steps steps;
  while (!in_.is_any(ends) || is_assignment()) {
    if (!in_.take("null")) {
      steps.push_back(read_step());
    }
    in_.expect(";");
  }
  --depth_;
  return steps;
}

pl::Step Parser::read_step() {
  const std::string label = read_label();
  const int line = in_.line();
  const auto step = [&](std::string_view title, auto node) {
    return pl::Step{std::move(node), line, title};
  };
  if (is_assignment() && label.empty()) {
    return step("assignment", read_assignment());
  }
  if (in_.is_any({"declare", "begin"})) {
    return step("statement block", read_block(label));
  }
  if (in_.is_any({"loop", "while", "for", "foreach"})) {
    constexpr std::array kTitles{"LOOP", "FOR with integer loop variable", "FOR over SELECT rows",
                                 "FOREACH over array"};
    const bool is_while = in_.is("while");
    pl::Loop loop = read_loop(label);
    const char* title = is_while ? "WHILE" : kTitles.at(loop.kind.index());
    return step(title, std::move(loop));
  }
  if (!label.empty()) {
    throw in_.syntax_error();
  }
  if (in_.is_any({"if", "case"})) {
    return in_.take("if") ? step("IF", read_if()) : step("CASE", read_case());
  }
  if (in_.is_any({"exit", "continue"})) {
    const char* title = in_.is("exit") ? "EXIT" : "CONTINUE";
    return step(title, read_exit());
  }
  if (in_.take("return")) {
    return in_.take("query")  ? step("RETURN QUERY", read_return_query())
           : in_.take("next") ? step("RETURN NEXT", read_return(true))
                              : step("RETURN", read_return(false));
  }
  if (in_.take("raise")) {
    return step("RAISE", read_raise());
  }
  if (in_.take("assert")) {
    const pl::SqlId condition = read_expression({";", ","});
    return step("ASSERT",
                pl::Assert{condition, in_.take(",") ? read_expression({";"}) : pl::kNone});
  }
  if (in_.take("perform")) {
    return step("PERFORM", pl::Run{{add_statement("SELECT " + in_.take_until({";"}))}, true});
  }
  if (in_.take("execute")) {
    return step("EXECUTE", read_execute());
  }
  if (in_.take("get")) {
    return step("GET DIAGNOSTICS", read_diagnostics());
  }
  if (in_.is_any({"commit", "rollback"})) {
    const char* title = in_.is("commit") ? "COMMIT" : "ROLLBACK";
    return step(title, read_transaction_end());
  }
  if (in_.take("open")) {
    return step("OPEN", read_open());
  }
  if (in_.is_any({"fetch", "move"})) {
    const bool fetches = in_.take_name() == "fetch";
    return step(fetches ? "FETCH" : "MOVE", read_move(fetches));
  }
  if (in_.take("close")) {
    return step("CLOSE", pl::CloseCursor{read_cursor()});
  }
  const char* title = in_.is("call") ? "CALL" : "SQL statement";
  return step(title, read_statement());
}

pl::Choice Parser::read_if() {
  pl::Choice choice;
  do {
    const pl::SqlId condition = read_expression({"then"});
    in_.expect("then");
    choice.branches.push_back({condition, read_steps({"end", "else", "elsif", "elseif"})});
  } while (in_.take("elsif") || in_.take("elseif"));
  read_otherwise(choice, "if");
  return choice;
}

pl::Choice Parser::read_case() {
  in_.expect("case");
  pl::Choice choice{.is_case = true};
  const std::string subject = fmt::format("case {}", program_.variables.size());
  if (!in_.is("when")) {
    choice.subject = read_expression({"when"});
    choice.subject_variable = declare({.name = subject});
  }
  while (in_.take("when")) {
    const std::string test = in_.take_until({"then"});
    const pl::SqlId condition = add_expression(
        choice.subject != pl::kNone ? fmt::format("\"{}\" IN ({}\n)", subject, test) : test);
    in_.expect("then");
    choice.branches.push_back({condition, read_steps({"end", "else", "when"})});
  }
  read_otherwise(choice, "case");
  return choice;
}

void Parser::read_otherwise(pl::Choice& choice, std::string_view word) {
  if (in_.take("else")) {
    choice.otherwise = read_steps({"end"});
  }
  in_.expect("end");
  in_.expect(word);
}

pl::Loop Parser::read_loop(const std::string& label) {
  const pl::NameId outer = names_;
  pl::Loop loop{.label = add_name(label)};
  if (in_.take("while")) {
    loop.kind = pl::While{read_expression({"loop"})};
  } else if (in_.take("foreach")) {
    loop.kind = read_foreach();
  } else if (in_.take("for")) {
    read_for(loop);
  }
  in_.expect("loop");
  loops_.push_back(loop.label);
  loop.steps = read_steps({"end"});
  loops_.pop_back();
  in_.expect("end");
  in_.expect("loop");
  read_end_label(label);
  names_ = outer;
  return loop;
}

pl::OverArray Parser::read_foreach() {
  pl::OverArray over{read_targets()};
  if (in_.take("slice") && !absl::SimpleAtoi(in_.take_text(Token::Kind::kNumber), &over.slice)) {
    throw in_.syntax_error();
  }
  in_.expect("in");
  in_.expect("array");
  over.array = read_expression({"loop"});
  return over;
}

// Only what follows the variable tells whether it is a new one.
void Parser::read_for(pl::Loop& loop) {
  const std::size_t start = in_.place();
  in_.take_until({"loop", ".."});
  const bool counts = in_.is("..");
  in_.go_to(start);
  if (!counts && in_.is("in", 1)) {
    std::string row = in_.take_name();
    in_.expect("in");
    const auto named =
        in_.is_name() ? program_.find(names_, in_.take_path(), [](pl::VariableId) { return false; })
                      : std::nullopt;
    if (named && cursors_.contains(named->variable)) {
      const BoundCursor& cursor = cursors_.at(named->variable);
      pl::OverRows over{{}, {cursor.query}, read_cursor_arguments(cursor), named->variable};
      over.targets.push_back({declare({.name = std::move(row),
                                       .kind = pl::Variable::Kind::kNamed,
                                       .type = {{"pg_catalog", "record"}}})});
      loop.kind = std::move(over);
      return;
    }
    in_.go_to(start);
  }
  if (!counts) {
    pl::OverRows over{read_targets()};
    in_.expect("in");
    over.source = read_source("loop");
    loop.kind = std::move(over);
    return;
  }
  std::string name = in_.take_name();
  in_.expect("in");
  pl::OverIntegers over{.reverse = in_.take("reverse"), .from = read_expression({".."})};
  in_.expect("..");
  over.to = read_expression({"loop", "by"});
  over.by = in_.take("by") ? read_expression({"loop"}) : pl::kNone;
  over.variable = declare({.name = std::move(name)});
  loop.kind = over;
}

pl::Exit Parser::read_exit() {
  pl::Exit exit{.continues = in_.take_name() == "continue"};
  if (in_.is_name() && !in_.is("when")) {
    const std::string label = in_.take_name();
    for (exit.label = names_; exit.label != pl::kNone;) {
      const pl::Name& name = program_.names[exit.label];
      if (name.variable == pl::kNone && name.text == label) {
        break;
      }
      exit.label = name.outer;
    }
    if (exit.label == pl::kNone) {
      throw bad_body(
          "there is no label \"{}\" attached to any block or loop enclosing this "
          "statement",
          label);
    }
    if (exit.continues && std::ranges::count(loops_, exit.label) == 0) {
      throw bad_body("block label \"{}\" cannot be used in CONTINUE", label);
    }
  } else if (loops_.empty()) {
    throw exit.continues ? bad_body("CONTINUE cannot be used outside a loop")
                         : bad_body("EXIT cannot be used outside a loop, unless it has a label");
  } else {
    exit.label = loops_.back();
  }
  exit.condition = in_.take("when") ? read_expression({";"}) : pl::kNone;
  return exit;
}

void Parser::require_set(std::string_view command) const {
  if (!signature_.returns_set) {
    throw SqlError(sqlstate::kDatatypeMismatch, "cannot use {} in a non-SETOF function", command);
  }
}

pl::ReturnQuery Parser::read_return_query() {
  require_set("RETURN QUERY");
  return {read_source(";")};
}

pl::Return Parser::read_return(bool is_next) {
  if (is_next) {
    require_set("RETURN NEXT");
  }
  const bool ends_set = signature_.returns_set && !is_next;
  if (signature_.returns == Returns::kValue && !ends_set) {
    return {is_next, read_expression({";"})};
  }
  if (!in_.is(";")) {
    throw SqlError(sqlstate::kDatatypeMismatch, "RETURN{} cannot have a parameter in function {}",
                   is_next ? " NEXT" : "",
                   ends_set                                  ? "returning set"
                   : signature_.returns == Returns::kNothing ? "returning void"
                                                             : "with OUT parameters");
  }
  return {is_next};
}

void Parser::read_format(pl::Raise& raise) {
  const std::string& format = raise.format.emplace(in_.take_text(Token::Kind::kString));
  if (in_.take(",")) {
    raise.arguments = read_list({";", ",", "using"});
  }
  std::size_t wanted = 0;
  for (std::size_t at = 0; at < format.size(); ++at) {
    if (format[at] == '%') {
      ++(format[at + 1] == '%' ? at : wanted);
    }
  }
  if (wanted != raise.arguments.size()) {
    throw bad_body("too {} parameters specified for RAISE",
                   wanted < raise.arguments.size() ? "many" : "few");
  }
}

}  // namespace baton::sql::plpgsql
