// Blocks, declarations and names.
#include <algorithm>
#include "runtime/task.h"
#include "sql/parse/conditions.h"
#include "sql/parse/parse.h"
#include "sql/parse/plpgsql_parser.h"

namespace baton::sql::plpgsql {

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

Parser::Parser(const std::string& body, const BodySignature& signature)
    : in_(body),
      signature_(signature),
      program_(start_program(signature)),
      names_(static_cast<pl::NameId>(program_.names.size() - 1)) {}

pl::Program Parser::read() && {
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

void Parser::read_option() {
  using enum pl::Program::Precedence;
  const std::string option = in_.take_name();
  const std::string value = in_.take_name();
  if (option == "variable_conflict" &&
      (value == "error" || value == "use_variable" || value == "use_column")) {
    program_.precedence = value == "error" ? kNeither : value == "use_column" ? kColumn : kVariable;
  } else if (option != "print_strict_params") {
    throw bad_body("unrecognized option \"#{} {}\"", option, value);
  }
}

pl::NameId Parser::add_name(std::string text, pl::VariableId variable) {
  program_.names.push_back({std::move(text), variable, names_});
  return names_ = static_cast<pl::NameId>(program_.names.size() - 1);
}

pl::VariableId Parser::declare(pl::Variable variable) {
  const auto id = static_cast<pl::VariableId>(program_.variables.size());
  add_name(variable.name, id);
  program_.variables.push_back(std::move(variable));
  return id;
}

pl::SqlId Parser::add_statement(std::string text) {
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

pl::SqlId Parser::add_expression(const std::string& text) {
  if (text.empty()) {
    throw in_.syntax_error("missing expression");
  }
  const pl::SqlId id = add_statement("SELECT " + text);
  if (const auto& parsed = program_.sql[id].statement; parsed && !parsed->as<ast::QueryPtr>()) {
    throw bad_body("syntax error at or near \"INTO\"");
  }
  return id;
}

pl::SqlId Parser::read_expression(BodyReader::Marks ends) {
  return add_expression(in_.take_until(ends));
}

std::vector<pl::SqlId> Parser::read_list(BodyReader::Marks ends_with_comma) {
  std::vector<pl::SqlId> list;
  do {
    list.push_back(read_expression(ends_with_comma));
  } while (in_.take(","));
  return list;
}

std::string Parser::read_label() {
  if (!in_.take("<<")) {
    return {};
  }
  std::string label = in_.take_name();
  in_.expect(">>");
  return label;
}

void Parser::read_end_label(const std::string& label) {
  if (in_.is_name()) {
    if (const std::string end = in_.take_name(); end != label) {
      throw label.empty()
          ? bad_body("end label \"{}\" specified for unlabeled block", end)
          : bad_body(R"(end label "{}" differs from block's label "{}")", end, label);
    }
  }
}

pl::Block Parser::read_block(const std::string& label) {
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

void Parser::read_declaration(pl::Block& block) {
  pl::Variable variable{.name = in_.take_name(), .names = names_};
  for (pl::NameId id = names_; id != block.label; id = program_.names[id].outer) {
    if (program_.names[id].text == variable.name) {
      throw bad_body("duplicate declaration at or near \"{}\"", variable.name);
    }
  }
  if (in_.is("alias") && in_.is("for", 1)) {
    in_.go_to(in_.place() + 2);
    const auto path = in_.take_path();
    if (path.front() == "$0") {
      throw unsupported("an alias for $0");
    }
    add_name(variable.name, find_variable(path).variable);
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

void Parser::read_type(pl::Variable& variable, BodyReader::Marks ends) {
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

std::string Parser::read_code() {
  std::string code = in_.take_text(Token::Kind::kString);
  if (!is_sqlstate(code)) {
    throw bad_body("invalid SQLSTATE code at or near \"'{}'\"", code);
  }
  return code;
}

pl::Handler Parser::read_handler() {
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

pl::Program::Found Parser::find_variable(const ast::Names& path) const {
  // A label is taken first, since no type is known yet.
  auto found = program_.find(names_, path, [](pl::VariableId) { return false; });
  found = found ? found : program_.find(names_, path, [](pl::VariableId) { return true; });
  if (!found) {
    throw bad_body("\"{}\" is not a known variable", fmt::join(path, "."));
  }
  return *found;
}

}  // namespace baton::sql::plpgsql
