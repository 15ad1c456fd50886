#include "sql/parse/routine_body.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "runtime/task.h"
#include "sql/parse/body_reader.h"
#include "sql/parse/conditions.h"
#include "sql/parse/parse.h"
#include "types/io.h"

namespace baton::sql {
namespace {

namespace pl = ast::procedural;
using Returns = BodySignature::Returns;

template <typename... Args>
SqlError bad_body(fmt::format_string<Args...> format, Args&&... args) {
  return {sqlstate::kSyntaxError, format, std::forward<Args>(args)...};
}

// A program that so far has only the caller's variables. Its newest name is the last.
pl::Program start_program(const BodySignature& signature) {
  pl::Program program{.names = {{signature.name}}};
  for (const ast::Names& names : signature.variables) {
    for (const std::string& name : names) {
      program.names.push_back({name, static_cast<pl::VariableId>(program.variables.size()),
                               static_cast<pl::NameId>(program.names.size() - 1)});
    }
    program.variables.push_back({.name = names.back()});
  }
  return program;
}

class PlpgsqlParser {
 public:
  PlpgsqlParser(const std::string& body, const BodySignature& signature)
      : in_(body),
        signature_(signature),
        program_(start_program(signature)),
        names_(static_cast<pl::NameId>(program_.names.size() - 1)) {}

  pl::Program read() && {
    program_.found = declare({.name = "found"});
    while (in_.take("#")) {
      read_option();
    }
    const std::string label = read_label();
    program_.steps.push_back({.line = in_.line(), .title = "statement block"});
    program_.steps.back().node = read_block(label);
    in_.take(";");
    if (!in_.at_end()) {
      throw in_.syntax_error();
    }
    return std::move(program_);
  }

 private:
  static constexpr std::size_t kDeepestNesting = 100;

  struct BoundCursor {
    std::vector<pl::VariableId> parameters;
    pl::SqlId query = pl::kNone;
  };

  void read_option() {
    using enum pl::Program::Precedence;
    const std::string option = in_.take_name();
    const std::string value = in_.take_name();
    if (option == "variable_conflict" &&
        (value == "error" || value == "use_variable" || value == "use_column")) {
      program_.precedence = value == "error"        ? kNeither
                            : value == "use_column" ? kColumn
                                                    : kVariable;
    } else if (option != "print_strict_params") {
      throw bad_body("unrecognized option \"#{} {}\"", option, value);
    }
  }

  pl::NameId add_name(std::string text, pl::VariableId variable = pl::kNone) {
    program_.names.push_back({std::move(text), variable, names_});
    return names_ = static_cast<pl::NameId>(program_.names.size() - 1);
  }

  pl::VariableId declare(pl::Variable variable) {
    const auto id = static_cast<pl::VariableId>(program_.variables.size());
    add_name(variable.name, id);
    program_.variables.push_back(std::move(variable));
    return id;
  }

  pl::SqlId add_statement(std::string text) {
    runtime::yield_point();
    pl::Sql sql{.text = std::move(text), .names = names_};
    try {
      std::vector<ast::Statement> parsed = parse(sql.text);
      if (parsed.size() != 1) {
        throw in_.syntax_error();
      }
      sql.statement = std::move(parsed.front());
    } catch (SqlError& error) {
      if (error.state != sqlstate::kFeatureNotSupported) {
        throw;
      }
      sql.refusal = std::move(error).at(-1);
    }
    program_.sql.push_back(std::move(sql));
    return static_cast<pl::SqlId>(program_.sql.size() - 1);
  }

  pl::SqlId add_expression(const std::string& text) {
    if (text.empty()) {
      throw in_.syntax_error("missing expression");
    }
    const pl::SqlId id = add_statement("SELECT " + text);
    if (const auto& parsed = program_.sql[id].statement; parsed && !parsed->as<ast::QueryPtr>()) {
      throw bad_body("syntax error at or near \"INTO\"");
    }
    return id;
  }

  pl::SqlId read_expression(BodyReader::Marks ends) { return add_expression(in_.take_until(ends)); }

  std::vector<pl::SqlId> read_list(BodyReader::Marks ends_with_comma) {
    std::vector<pl::SqlId> list;
    do {
      list.push_back(read_expression(ends_with_comma));
    } while (in_.take(","));
    return list;
  }

  std::string read_label() {
    if (!in_.take("<<")) {
      return {};
    }
    std::string label = in_.take_name();
    in_.expect(">>");
    return label;
  }

  void read_end_label(const std::string& label) {
    if (in_.is_name()) {
      if (const std::string end = in_.take_name(); end != label) {
        throw label.empty()
            ? bad_body("end label \"{}\" specified for unlabeled block", end)
            : bad_body(R"(end label "{}" differs from block's label "{}")", end, label);
      }
    }
  }

  pl::Block read_block(const std::string& label) {
    const pl::NameId outer = names_;
    pl::Block block{.label = add_name(label)};
    for (bool declares = in_.is("declare"); declares && !in_.is("begin");) {
      if (!in_.take("declare")) {
        read_declaration(block);
      }
    }
    in_.expect("begin");
    block.steps = read_steps({"end", "exception"});
    if (in_.take("exception")) {
      block.sqlstate = declare({.name = "sqlstate", .constant = true});
      declare({.name = "sqlerrm", .constant = true});
      do {
        block.handlers.push_back(read_handler());
      } while (in_.is("when"));
    }
    in_.expect("end");
    read_end_label(label);
    names_ = outer;
    return block;
  }

  void read_declaration(pl::Block& block) {
    pl::Variable variable{.name = in_.take_name(), .names = names_};
    for (pl::NameId id = names_; id != block.label; id = program_.names[id].outer) {
      if (program_.names[id].text == variable.name) {
        throw bad_body("duplicate declaration at or near \"{}\"", variable.name);
      }
    }
    if (in_.is("alias") && in_.is("for", 1)) {
      in_.go_to(in_.place() + 2);
      add_name(variable.name, find_variable(in_.take_path()).variable);
      return in_.expect(";");
    }
    if (take_scroll_option() || in_.is("cursor")) {
      return declare_cursor(block, std::move(variable));
    }
    variable.constant = in_.take("constant");
    read_type(variable, {";", "collate", "not", ":=", "=", "default"});
    if (in_.take("collate")) {
      parse_expression("'' COLLATE " + in_.take_until({";", "not", ":=", "=", "default"}));
    }
    if (in_.take("not")) {
      in_.expect("null");
      variable.not_null = true;
    }
    if (in_.take(":=") || in_.take("=") || in_.take("default")) {
      variable.initial = read_expression({";"});
    } else if (variable.not_null) {
      throw SqlError(sqlstate::kNullValueNotAllowed,
                     "variable \"{}\" must have a default value, since it's declared NOT NULL",
                     variable.name);
    }
    in_.expect(";");
    block.variables.push_back(declare(std::move(variable)));
  }

  // Every cursor can go backward.
  bool take_scroll_option() {
    in_.take("no");
    return in_.take("scroll");
  }

  // Its parameters are variables that only its query can name.
  void declare_cursor(pl::Block& block, pl::Variable variable) {
    in_.expect("cursor");
    BoundCursor cursor;
    if (in_.take("(")) {
      do {
        pl::Variable parameter{.name = in_.take_name(), .names = names_};
        read_type(parameter, {",", ")"});
        cursor.parameters.push_back(declare(std::move(parameter)));
      } while (in_.take(","));
      in_.expect(")");
    }
    in_.expect(in_.is("is") ? "is" : "for");
    cursor.query = add_statement(in_.take_until({";"}));
    in_.expect(";");
    names_ = variable.names;
    variable.kind = pl::Variable::Kind::kNamed;
    variable.type = {{"pg_catalog", "refcursor"}};
    variable.initial = add_expression(types::quote_literal(variable.name));
    cursors_[block.variables.emplace_back(declare(std::move(variable)))] = std::move(cursor);
  }

  std::vector<pl::Assign> read_cursor_arguments(const BoundCursor& cursor) {
    std::vector<pl::Assign> arguments;
    for (std::vector<pl::VariableId> left = cursor.parameters; !left.empty();) {
      in_.expect(arguments.empty() ? "(" : ",");
      auto parameter = left.begin();
      if (in_.is(":=", 1) || in_.is("=>", 1)) {
        parameter = std::ranges::find(
            left, in_.take_name(), [&](pl::VariableId id) { return program_.variables[id].name; });
        in_.go_to(in_.place() + 1);
      }
      if (parameter == left.end()) {
        throw in_.syntax_error("the cursor has no such argument");
      }
      arguments.push_back({{*parameter}, read_expression({",", ")"})});
      left.erase(parameter);
    }
    if (!arguments.empty()) {
      in_.expect(")");
    }
    return arguments;
  }

  pl::VariableId read_cursor() { return find_variable(in_.take_path()).variable; }

  pl::OpenCursor read_open() {
    const pl::VariableId id = read_cursor();
    if (const auto bound = cursors_.find(id); bound != cursors_.end()) {
      return {id, {bound->second.query}, read_cursor_arguments(bound->second)};
    }
    take_scroll_option();
    in_.expect("for");
    return {id, read_source(";")};
  }

  pl::MoveCursor read_move(bool fetches) {
    using enum ast::Fetch::Direction;
    pl::MoveCursor step;
    const bool goes_back = in_.is_any({"prior", "last"});
    const bool is_absolute = in_.is_any({"first", "last", "absolute"});
    step.fetch.direction = is_absolute          ? kAbsolute
                           : in_.is("relative") ? kRelative
                           : in_.is("backward") ? kBackward
                                                : kForward;
    step.fetch.count = goes_back ? -1 : 1;
    if (goes_back || step.fetch.direction != kForward || in_.is_any({"next", "forward"})) {
      in_.take_name();
    }
    const bool is_counted = !in_.is_any({"from", "in"}) && !in_.is(fetches ? "into" : ";", 1);
    if (in_.take("all")) {
      step.fetch.count.reset();
    } else if (is_counted) {
      step.count = read_expression({"from", "in"});
    }
    if (fetches && is_counted && !is_absolute && step.fetch.direction != kRelative) {
      throw SqlError(sqlstate::kFeatureNotSupported, "FETCH statement cannot return multiple rows");
    }
    in_.take(in_.is("in") ? "in" : "from");
    step.cursor = read_cursor();
    if (fetches) {
      in_.expect("into");
      step.into = read_targets();
    }
    return step;
  }

  void read_type(pl::Variable& variable, BodyReader::Marks ends) {
    using Kind = pl::Variable::Kind;
    const std::size_t start = in_.place();
    variable.path = in_.take_path();
    if (in_.take("%")) {
      variable.kind = in_.take("rowtype") ? Kind::kRowTypeOf : (in_.expect("type"), Kind::kTypeOf);
      return;
    }
    in_.go_to(start);
    variable.kind = Kind::kNamed;
    variable.type = parse_type(in_.take_until(ends));
  }

  std::string read_code() {
    std::string code = in_.take_text(Token::Kind::kString);
    if (!is_sqlstate(code)) {
      throw bad_body("invalid SQLSTATE code at or near \"'{}'\"", code);
    }
    return code;
  }

  pl::Handler read_handler() {
    pl::Handler handler;
    in_.expect("when");
    do {
      if (in_.take("others")) {
        handler.codes.emplace_back();
      } else if (in_.take("sqlstate")) {
        handler.codes.push_back(read_code());
      } else {
        std::ranges::copy(codes_of_condition(in_.take_name()), std::back_inserter(handler.codes));
      }
    } while (in_.take("or"));
    in_.expect("then");
    handler.steps = read_steps({"end", "when"});
    return handler;
  }

  pl::Steps read_steps(BodyReader::Marks ends) {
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

  bool is_assignment() {
    if (!in_.is_name()) {
      return false;
    }
    std::size_t ahead = 1;
    while (in_.is(".", ahead)) {
      ahead += 2;
    }
    return in_.is(":=", ahead) || in_.is("=", ahead) || in_.is("[", ahead);
  }

  pl::Step read_step() {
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

  pl::Program::Found find_variable(const ast::Names& path) const {
    // A label is taken first, since no type is known yet.
    auto found = program_.find(names_, path, [](pl::VariableId) { return false; });
    found = found ? found : program_.find(names_, path, [](pl::VariableId) { return true; });
    if (!found) {
      throw bad_body("\"{}\" is not a known variable", fmt::join(path, "."));
    }
    return *found;
  }

  pl::Target target_of(const ast::Names& path) const {
    const pl::Program::Found found = find_variable(path);
    if (const pl::Variable& variable = program_.variables[found.variable]; variable.constant) {
      throw SqlError(SqlState{"22005"}, "variable \"{}\" is declared CONSTANT", variable.name);
    }
    return {found.variable, {path.begin() + static_cast<std::ptrdiff_t>(found.parts), path.end()}};
  }

  std::vector<pl::Target> read_targets() {
    std::vector<pl::Target> targets;
    do {
      targets.push_back(target_of(in_.take_path()));
    } while (in_.take(","));
    return targets;
  }

  void expect_assignment() {
    if (!in_.take(":=")) {
      in_.expect("=");
    }
  }

  pl::Assign read_assignment() {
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

  pl::Choice read_if() {
    pl::Choice choice;
    do {
      const pl::SqlId condition = read_expression({"then"});
      in_.expect("then");
      choice.branches.push_back({condition, read_steps({"end", "else", "elsif", "elseif"})});
    } while (in_.take("elsif") || in_.take("elseif"));
    read_otherwise(choice, "if");
    return choice;
  }

  pl::Choice read_case() {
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

  void read_otherwise(pl::Choice& choice, std::string_view word) {
    if (in_.take("else")) {
      choice.otherwise = read_steps({"end"});
    }
    in_.expect("end");
    in_.expect(word);
  }

  pl::Loop read_loop(const std::string& label) {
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

  pl::OverArray read_foreach() {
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
  void read_for(pl::Loop& loop) {
    const std::size_t start = in_.place();
    in_.take_until({"loop", ".."});
    const bool counts = in_.is("..");
    in_.go_to(start);
    if (!counts && in_.is("in", 1)) {
      std::string row = in_.take_name();
      in_.expect("in");
      const auto named = in_.is_name() ? program_.find(names_, in_.take_path(),
                                                       [](pl::VariableId) { return false; })
                                       : std::nullopt;
      if (named && cursors_.contains(named->variable)) {
        const BoundCursor& cursor = cursors_.at(named->variable);
        pl::OverRows over{{}, {cursor.query}, read_cursor_arguments(cursor)};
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

  pl::Source read_source(std::string_view end) {
    if (!in_.take("execute")) {
      return {add_statement(in_.take_until({end}))};
    }
    pl::Source source{read_expression({end, "using"}), true};
    if (in_.take("using")) {
      source.arguments = read_list({end, ","});
    }
    return source;
  }

  pl::Exit read_exit() {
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

  void require_set(std::string_view command) const {
    if (!signature_.returns_set) {
      throw SqlError(sqlstate::kDatatypeMismatch, "cannot use {} in a non-SETOF function", command);
    }
  }

  pl::ReturnQuery read_return_query() {
    require_set("RETURN QUERY");
    return {read_source(";")};
  }

  pl::Return read_return(bool is_next) {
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

  pl::Raise read_raise() {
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

  void read_format(pl::Raise& raise) {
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

  void read_into(pl::Run& run) {
    if (!run.into.empty()) {
      throw in_.syntax_error("INTO specified more than once");
    }
    run.strict = in_.take("strict");
    run.into = read_targets();
  }

  pl::Run read_execute() {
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

  pl::Run read_statement() {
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

  pl::GetDiagnostics read_diagnostics() {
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

  pl::EndTransaction read_transaction_end() {
    pl::EndTransaction end{.commits = in_.take_name() == "commit"};
    if (in_.take("and")) {
      end.chain = !in_.take("no");
      in_.expect("chain");
    }
    return end;
  }

  BodyReader in_;
  std::map<pl::VariableId, BoundCursor> cursors_;
  const BodySignature& signature_;
  pl::Program program_;
  pl::NameId names_;
  std::vector<pl::NameId> loops_;
  std::size_t depth_ = 0;
};

}  // namespace

pl::Program parse_plpgsql(const std::string& body, const BodySignature& signature) try {
  return PlpgsqlParser(body, signature).read();
} catch (SqlError& error) {
  error.offset = -1;  // It counts from somewhere inside the body.
  throw;
}

pl::Program parse_sql_body(const std::string& body, const BodySignature& signature) try {
  check_body_size(body);
  pl::Program program = start_program(signature);
  program.precedence = pl::Program::Precedence::kColumn;
  for (ast::Statement& statement : parse(body)) {
    program.steps.push_back({pl::Run{{static_cast<pl::SqlId>(program.sql.size())}, true},
                             static_cast<int>(program.sql.size() + 1)});
    program.sql.push_back({.text = body.substr(statement.offset, statement.length),
                           .statement = std::move(statement),
                           .names = static_cast<pl::NameId>(program.names.size() - 1)});
  }
  if (signature.returns != Returns::kNothing && !program.steps.empty()) {
    program.steps.back().node = pl::Result{static_cast<pl::SqlId>(program.sql.size() - 1)};
  }
  return program;
} catch (SqlError& error) {
  error.offset = -1;
  throw;
}

}  // namespace baton::sql
