// Declaring, opening and moving cursors.
#include <algorithm>
#include "sql/parse/plpgsql_parser.h"
#include "types/io.h"

namespace baton::sql::plpgsql {

// Every cursor can go backward.
bool Parser::take_scroll_option() {
  in_.take("no");
  return in_.take("scroll");
}

// Its parameters are variables that only its query can name.
void Parser::declare_cursor(pl::Block& block, pl::Variable variable) {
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

std::vector<pl::Assign> Parser::read_cursor_arguments(const BoundCursor& cursor) {
  std::vector<pl::Assign> arguments;
  for (std::vector<pl::VariableId> left = cursor.parameters; !left.empty();) {
    in_.expect(arguments.empty() ? "(" : ",");
    auto parameter = left.begin();
    if (in_.is(":=", 1) || in_.is("=>", 1)) {
      parameter = std::ranges::find(left, in_.take_name(),
                                    [&](pl::VariableId id) { return program_.variables[id].name; });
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

pl::VariableId Parser::read_cursor() { return find_variable(in_.take_path()).variable; }

pl::OpenCursor Parser::read_open() {
  const pl::VariableId id = read_cursor();
  if (const auto bound = cursors_.find(id); bound != cursors_.end()) {
    return {id, {bound->second.query}, read_cursor_arguments(bound->second)};
  }
  take_scroll_option();
  in_.expect("for");
  return {id, read_source(";")};
}

pl::MoveCursor Parser::read_move(bool fetches) {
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

}  // namespace baton::sql::plpgsql
