// Runs the triggers at the start and the end of a schema change.
#pragma once

#include "sql/session/environment.h"

namespace baton::sql::routines {

struct SchemaEvent {
  std::string tag;
  catalog::CatalogPtr before;
  bool has_ended = false;
  std::vector<catalog::Oid> saved;
};

void fire_event_triggers(Environment& env, const SchemaEvent& event);

// pg_event_trigger_ddl_commands()
void add_event_functions(types::Registry& registry);

}  // namespace baton::sql::routines
