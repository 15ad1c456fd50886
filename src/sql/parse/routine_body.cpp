#include "sql/parse/routine_body.h"

#include "sql/parse/parse.h"
#include "sql/parse/plpgsql_parser.h"

namespace baton::sql {

namespace pl = ast::procedural;

pl::Program parse_plpgsql(const std::string& body, const BodySignature& signature) try {
  return plpgsql::Parser(body, signature).read();
} catch (SqlError& error) {
  error.offset = -1;  // It counts from somewhere inside the body.
  throw;
}

pl::Program parse_sql_body(const std::string& body, const BodySignature& signature) try {
  check_body_size(body);
  pl::Program program = plpgsql::start_program(signature);
  program.precedence = pl::Program::Precedence::kColumn;
  for (ast::Statement& statement : parse(body)) {
    program.steps.push_back({pl::Run{{static_cast<pl::SqlId>(program.sql.size())}, true},
                             static_cast<int>(program.sql.size() + 1)});
    program.sql.push_back({.text = body.substr(statement.offset, statement.length),
                           .statement = std::move(statement),
                           .names = static_cast<pl::NameId>(program.names.size() - 1)});
  }
  if (signature.returns != BodySignature::Returns::kNothing && !program.steps.empty()) {
    program.steps.back().node = pl::Result{static_cast<pl::SqlId>(program.sql.size() - 1)};
  }
  return program;
} catch (SqlError& error) {
  error.offset = -1;
  throw;
}

}  // namespace baton::sql
