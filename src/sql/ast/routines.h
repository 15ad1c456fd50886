// Statements about functions, procedures and triggers.
#pragma once

#include "sql/ast/query.h"

namespace baton::sql::ast {

enum class RoutineKind { kFunction, kProcedure, kEither, kAggregate };

// A type, or with a `column`, table.column%TYPE.
struct ParameterType {
  TypeName name;
  Names column;
};

struct RoutineName {
  RoutineKind kind = RoutineKind::kEither;
  QualifiedName name;
  std::optional<std::vector<ParameterType>> inputs;  // Nothing if there are no parentheses.
};

// An absent field was not mentioned.
struct RoutineOptions {
  struct Setting {
    std::string name;                 // Empty for RESET ALL.
    std::vector<std::string> values;  // Empty for RESET.
    bool from_current = false;
  };
  std::optional<char> volatility;  // These two are as in pg_proc.
  std::optional<char> parallel;
  std::optional<bool> strict;
  std::optional<bool> security_definer;
  std::optional<bool> leakproof;
  std::optional<std::string> cost;
  std::optional<std::string> rows;
  std::vector<Setting> settings;
};

struct CreateRoutine {
  struct Parameter {
    std::string name;
    ParameterType type;
    char mode = 'i';  // As in pg_proc.
    ExprPtr default_value;
  };
  QualifiedName name;
  bool is_procedure = false;
  bool replace = false;
  std::vector<Parameter> parameters;
  std::optional<ParameterType> result;
  bool returns_set = false;
  std::string language;
  std::string body;
  RoutineOptions options;

  struct Aggregation {
    QualifiedName transition;
    ParameterType state;
    std::optional<std::string> initial;
    QualifiedName final;
  };
  std::optional<Aggregation> aggregation;  // For CREATE AGGREGATE.
};

struct EventTrigger {
  enum class Verb { kCreate, kAlter, kDrop };
  Verb verb = Verb::kCreate;
  std::string name;
  bool at_start = false;
  Names tags;
  QualifiedName function;
  std::optional<char> state;  // As pg_event_trigger.evtenabled.
  bool if_exists = false;
};

struct DropRoutine {
  std::vector<RoutineName> names;
  bool if_exists = false;
  bool cascade = false;
};

struct DropTrigger {
  std::string name;
  QualifiedName table;
  bool if_exists = false;
};

// Also COMMENT ON TRIGGER.
struct AlterTrigger {
  std::string name;
  QualifiedName table;
  bool renames = false;
  std::string text;  // The new name or comment.
};

}  // namespace baton::sql::ast
