// Runs the triggers at the start and the end of a schema change.
#pragma once

#include "sql/session/environment.h"

namespace baton::sql::routines {

struct SchemaEvent {
  std::string tag;
  catalog::CatalogPtr before;
  bool has_ended = false;
  std::vector<catalog::Oid> saved;
  std::string_view granted_on;  // The kind of object, for a command about privileges.
  std::string subscription;     // That the command names, if any.
};

void fire_event_triggers(Environment& env, const SchemaEvent& event);
// For a command that stays in one transaction.
void run_between_event_triggers(Environment& env, SchemaEvent event,
                                absl::FunctionRef<void()> command);

// pg_event_trigger_ddl_commands()
void add_event_functions(types::Registry& registry);

}  // namespace baton::sql::routines
