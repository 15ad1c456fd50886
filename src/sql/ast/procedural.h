// The body of a function, a procedure or a DO block. One in SQL has only the steps Run and Result.
//
// Its expressions and statements stand in one list, and its variables in another, so that whoever
// runs it can keep plans and values by their numbers.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/error.h"
#include "sql/ast/statement.h"

namespace baton::sql::ast::procedural {

using SqlId = int;
using VariableId = int;
using NameId = int;
inline constexpr int kNone = -1;

// Names form chains, from the newest outwards. A block's label comes before its variables.
struct Name {
  std::string text;
  VariableId variable = kNone;  // None for a label.
  NameId outer = kNone;
};

// An expression is held as the SELECT of it.
struct Sql {
  std::string text;
  std::optional<Statement> statement;
  std::optional<SqlError> refusal;  // In its place, for what is not supported. Raised if it is run.
  NameId names = kNone;
};

struct Variable {
  enum class Kind {
    kGiven,  // The caller gives its type, or the step that sets it does.
    kNamed,
    kTypeOf,     // path%TYPE
    kRowTypeOf,  // path%ROWTYPE
  };
  std::string name;
  Kind kind = Kind::kGiven;
  TypeName type;
  Names path;
  NameId names = kNone;
  bool constant = false;
  bool not_null = false;
  SqlId initial = kNone;
};

struct Target {
  VariableId variable = kNone;
  Names fields;
  std::vector<SqlId> subscripts;
};

// A statement, or for EXECUTE the expression that gives its text.
struct Source {
  SqlId sql = kNone;
  bool is_dynamic = false;
  std::vector<SqlId> arguments;
};

struct Step;
using Steps = std::vector<Step>;

struct Handler {
  std::vector<std::string> codes;  // One that ends in 000 is a class. An empty one is OTHERS.
  Steps steps;
};

// EXIT and CONTINUE name a block or a loop by the place of its label.
struct Block {
  NameId label = kNone;
  std::vector<VariableId> variables;
  Steps steps;
  std::vector<Handler> handlers;
  VariableId sqlstate = kNone;  // SQLERRM is the next.
};

struct Assign {
  Target target;
  SqlId value;
};

// IF, or CASE, whose conditions then read its subject from a variable.
struct Choice {
  struct Branch {
    SqlId condition;
    Steps steps;
  };
  bool is_case = false;
  SqlId subject = kNone;
  VariableId subject_variable = kNone;
  std::vector<Branch> branches;
  std::optional<Steps> otherwise;
};

struct While {
  SqlId condition = kNone;
};
struct OverIntegers {
  VariableId variable;
  bool reverse = false;
  SqlId from = kNone;
  SqlId to = kNone;
  SqlId by = kNone;
};
struct OverRows {
  std::vector<Target> targets;
  Source source;
  std::vector<Assign> arguments;  // Of a cursor.
  VariableId cursor = kNone;
};
struct OverArray {
  std::vector<Target> targets;
  int slice = 0;
  SqlId array = kNone;
};
struct Loop {
  NameId label = kNone;
  std::variant<While, OverIntegers, OverRows, OverArray> kind;
  Steps steps;
};

struct Exit {
  bool continues = false;
  NameId label = kNone;
  SqlId condition = kNone;
};

struct Return {
  bool is_next = false;
  SqlId value = kNone;
};
struct ReturnQuery {
  Source source;
};
// The last statement of a function in SQL.
struct Result {
  SqlId sql;
};

struct Raise {
  enum class Level { kDebug, kLog, kInfo, kNotice, kWarning, kException };
  struct Option {
    std::string name;
    SqlId value;
  };
  bool is_again = false;
  Level level = Level::kException;
  std::string condition;  // As written, and its SQLSTATE.
  std::string code;
  std::optional<std::string> format;
  std::vector<SqlId> arguments;
  std::vector<Option> options;
};

struct Assert {
  SqlId condition;
  SqlId message = kNone;
};

struct Run {
  Source source;
  bool discards_rows = false;
  bool strict = false;
  std::vector<Target> into;
};

struct GetDiagnostics {
  struct Item {
    Target target;
    std::string name;
  };
  bool stacked = false;
  std::vector<Item> items;
};

struct EndTransaction {
  bool commits = true;
  bool chain = false;
};

struct OpenCursor {
  VariableId cursor;
  Source source;
  std::vector<Assign> arguments;
};
// Also FETCH.
struct MoveCursor {
  VariableId cursor = kNone;
  Fetch fetch;
  SqlId count = kNone;  // In place of that one's.
  std::vector<Target> into;
};
struct CloseCursor {
  VariableId cursor;
};

struct Step {
  std::variant<Block, Assign, Choice, Loop, Exit, Return, ReturnQuery, Result, Raise, Assert, Run,
               GetDiagnostics, EndTransaction, OpenCursor, MoveCursor, CloseCursor>
      node;
  int line = 0;
  std::string_view title;  // As an error's context names it.
};

struct Program {
  enum class Precedence { kNeither, kVariable, kColumn };

  struct Found {
    VariableId variable;
    std::size_t parts;  // How much of the path names it. The rest are its fields.
  };
  // Only a variable that `has_fields` can take a path that goes on.
  std::optional<Found> find(NameId from, std::span<const std::string> path,
                            absl::FunctionRef<bool(VariableId)> has_fields) const;

  std::vector<Name> names;
  std::vector<Variable> variables;  // The caller's come first.
  std::vector<Sql> sql;
  Steps steps;
  VariableId found = kNone;
  Precedence precedence = Precedence::kNeither;  // When a column has a variable's name.
};

}  // namespace baton::sql::ast::procedural
