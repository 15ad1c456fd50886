// The shape of a function or procedure. Its body is text, whose names are resolved when it runs.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "catalog/shape.h"

namespace baton::catalog {

// Stored text names a routine by this and its OID.
inline constexpr std::string_view kRoutineNamePrefix = "routine#";

struct RoutineParameter {
  // The values are those of pg_proc.proargmodes.
  enum class Mode : char { kIn = 'i', kOut = 'o', kInOut = 'b', kVariadic = 'v', kTable = 't' };

  bool is_input() const { return mode != Mode::kOut && mode != Mode::kTable; }
  bool is_output() const { return mode != Mode::kIn && mode != Mode::kVariadic; }

  std::string name;
  types::Type type;
  Mode mode = Mode::kIn;
  std::string default_sql;
};

// An aggregate has this in place of a body. Its functions are named as in stored text, unquoted.
struct Aggregation {
  std::string transition;
  types::Type state;
  std::optional<std::string> initial;
  std::string final;  // May be empty.
};

struct EventTrigger {
  Oid oid = kNoOid;
  std::string name;
  bool at_start = false;          // Of a command, and not at its end.
  std::vector<std::string> tags;  // Empty for all.
  char state = 'O';               // As a Trigger's.

  std::string_view event() const { return at_start ? "ddl_command_start" : "ddl_command_end"; }
};

struct Routine {
  enum class Language : std::uint8_t { kSql, kPlpgsql };

  // The types that tell it from others of its name.
  std::vector<types::TypeId> input_types() const;
  // Those that a call lists. For a procedure, that is all of them.
  std::vector<const RoutineParameter*> passed_parameters() const;
  // With a name for each.
  std::vector<RoutineParameter> outputs() const;
  bool is_for_events() const { return result.id == types::TypeId::kEventTrigger; }
  bool returns_nothing() const { return result.id == types::TypeId::kVoid || is_for_events(); }
  bool is_volatile() const { return volatility == 'v'; }
  std::string_view kind_name() const { return is_procedure ? "procedure" : "function"; }

  Oid oid = kNoOid;
  Oid schema = kNoOid;
  std::string name;
  bool is_procedure = false;
  std::vector<RoutineParameter> parameters;
  types::Type result;  // kRecord if there are several outputs, or a procedure has any.
  bool returns_set = false;
  Language language = Language::kSql;
  std::string body;
  char volatility = 'v';  // These two are as in pg_proc.
  char parallel = 'u';
  bool strict = false;
  bool security_definer = false;
  bool leakproof = false;
  std::string cost = "100";  // These two are recorded only.
  std::string rows = "0";
  std::vector<std::string> settings;  // As "name=value".
  std::string comment;
  std::uint64_t revision = 0;
  Oid extension = kNoOid;  // That it comes and goes with.
  std::optional<Aggregation> aggregation;
  std::vector<EventTrigger> event_triggers;  // That call it.
};

using RoutinePtr = std::shared_ptr<const Routine>;

}  // namespace baton::catalog
