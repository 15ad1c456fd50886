// Rows and their readers may hold transaction IDs of the cluster that was dumped, and count on
// every later transaction having a higher one.
#pragma once

#include "cli/client/connection.h"
#include "cli/dump/manifest.h"

namespace baton::cli {

// Throws if a restored column is of such IDs, and only a superuser could move Baton's past them.
void require_means_to_pass_ids(Connection& connection, const Manifest& manifest);

// Call once the rows are loaded. It throws likewise. PostgreSQL cannot do it, so there it warns.
void pass_dumped_ids(Connection& connection, const Manifest& manifest);

}  // namespace baton::cli
