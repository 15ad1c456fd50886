// Runs the upgrade of stored indexes (table_upgrade.h), in a session that has no client.
#pragma once

#include "sql/session/engine.h"

namespace baton::sql {

// Returns once new snapshots have no outdated table. No session may start before that. A primary
// does the work, a table to a transaction, and a replica waits for it. Call it from a task.
// Only what the previous release got wrong is mended once by each node that comes to lead, with no
// replica waiting.
void finish_upgrade(Engine& engine);

// After that, beside sessions: returns once this node leads and no table has a postponed part. It
// tries those again when it has more room, and otherwise ever more seldom.
void resume_upgrade(Engine& engine);

}  // namespace baton::sql
