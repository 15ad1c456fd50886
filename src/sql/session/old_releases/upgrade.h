// Runs the upgrade of stored indexes (table_upgrade.h), in a session that has no client.
#pragma once

#include <span>

#include "sql/session/engine.h"

namespace baton::sql {

// Returns once new snapshots have no table that is awaited (table_upgrade.h). No session may start
// before that. A primary upgrades them, a table to a transaction, and a replica
// waits for it. Call it from a task.
void finish_upgrade(Engine& engine);

// After that, beside sessions: waits until this node leads, and upgrades what is still outdated.
// Returns once no table has a postponed part. It tries those again when it has more room, and
// otherwise ever more seldom.
void resume_upgrade(Engine& engine);

// Sessions outlive a switchover, so they can come before the upgrade. Throws 40001 if one of the
// tables has a unique key or an exclusion constraint whose values it has yet to compare.
void require_compared_keys(const Engine& engine, const catalog::Catalog& catalog,
                           std::span<const catalog::Oid> written);

}  // namespace baton::sql
