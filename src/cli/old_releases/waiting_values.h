// Carries generated columns that await their upgrade through a dump.
//
// Invariant: stored values that may be the only copy reach the restore, and wait there as they did
// in the source. A target that cannot take them is refused.
#pragma once

#include <string>

#include "cli/client/connection.h"
#include "cli/dump/manifest.h"

namespace baton::cli {

// For a table of which something waits, by its OID and quoted name. Adds the steps that make its
// generated columns wait. False, with no steps, if its generated values are better left out, since
// all are stale and a restore is sure to compute the right ones.
bool carry_generated_values(Connection& connection, const std::string& oid, const std::string& name,
                            const Object& table, Definitions& definitions);

// For a restore into PostgreSQL, which would compute other values. Throws if there are such steps.
void refuse_waiting_values(const Definitions& definitions);

}  // namespace baton::cli
