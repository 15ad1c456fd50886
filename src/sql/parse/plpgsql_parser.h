// Reads a PL/pgSQL body. Only routine_body.cpp uses it.
#pragma once

#include <fmt/format.h>

#include <map>

#include "sql/parse/body_reader.h"
#include "sql/parse/routine_body.h"

namespace baton::sql::plpgsql {

namespace pl = ast::procedural;
using Returns = BodySignature::Returns;

template <typename... Args>
SqlError bad_body(fmt::format_string<Args...> format, Args&&... args) {
  return {sqlstate::kSyntaxError, format, std::forward<Args>(args)...};
}

// A program that so far has only the caller's variables. Its newest name is the last.
pl::Program start_program(const BodySignature& signature);

class Parser {
 public:
  Parser(const std::string& body, const BodySignature& signature);
  pl::Program read() &&;

 private:
  static constexpr std::size_t kDeepestNesting = 100;

  struct BoundCursor {
    std::vector<pl::VariableId> parameters;
    pl::SqlId query = pl::kNone;
  };

  // plpgsql_blocks.cpp
  void read_option();
  pl::NameId add_name(std::string text, pl::VariableId variable = pl::kNone);
  pl::VariableId declare(pl::Variable variable);
  pl::SqlId add_statement(std::string text);
  pl::SqlId add_expression(const std::string& text);
  pl::SqlId read_expression(BodyReader::Marks ends);
  std::vector<pl::SqlId> read_list(BodyReader::Marks ends_with_comma);
  std::string read_label();
  void read_end_label(const std::string& label);
  pl::Block read_block(const std::string& label);
  void read_declaration(pl::Block& block);
  void read_type(pl::Variable& variable, BodyReader::Marks ends);
  std::string read_code();
  pl::Handler read_handler();
  pl::Program::Found find_variable(const ast::Names& path) const;

  // plpgsql_control.cpp
  pl::Steps read_steps(BodyReader::Marks ends);
  pl::Step read_step();
  pl::Choice read_if();
  pl::Choice read_case();
  void read_otherwise(pl::Choice& choice, std::string_view word);
  pl::Loop read_loop(const std::string& label);
  pl::OverArray read_foreach();
  void read_for(pl::Loop& loop);
  pl::Exit read_exit();
  void require_set(std::string_view command) const;
  pl::ReturnQuery read_return_query();
  pl::Return read_return(bool is_next);
  void read_format(pl::Raise& raise);

  // plpgsql_statements.cpp
  bool is_assignment();
  pl::Target target_of(const ast::Names& path) const;
  std::vector<pl::Target> read_targets();
  void expect_assignment();
  pl::Assign read_assignment();
  pl::Source read_source(std::string_view end);
  pl::Raise read_raise();
  void read_into(pl::Run& run);
  pl::Run read_execute();
  pl::Run read_statement();
  pl::GetDiagnostics read_diagnostics();
  pl::EndTransaction read_transaction_end();

  // plpgsql_cursors.cpp
  bool take_scroll_option();
  void declare_cursor(pl::Block& block, pl::Variable variable);
  std::vector<pl::Assign> read_cursor_arguments(const BoundCursor& cursor);
  pl::VariableId read_cursor();
  pl::OpenCursor read_open();
  pl::MoveCursor read_move(bool fetches);

  BodyReader in_;
  std::map<pl::VariableId, BoundCursor> cursors_;
  const BodySignature& signature_;
  pl::Program program_;
  pl::NameId names_;
  std::vector<pl::NameId> loops_;
  std::size_t depth_ = 0;
};

}  // namespace baton::sql::plpgsql
