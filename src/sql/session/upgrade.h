// Runs the upgrade of stored indexes (ddl/upgrade.h), in a session that has no client.
#pragma once

#include "sql/session/engine.h"

namespace baton::sql {

// Returns once new snapshots have no outdated table. No session may start before that. A primary
// does the work, a table to a transaction, and a replica waits for it. Call it from a task.
void finish_upgrade(Engine& engine);

}  // namespace baton::sql
