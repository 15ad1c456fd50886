// Rows and their readers may hold transaction IDs of the cluster that was dumped, and count on
// every later transaction having a higher one.
#pragma once

#include "cli/client/connection.h"
#include "cli/dump/manifest.h"

namespace baton::cli {

// Call once the rows are loaded. If the session or the server cannot do it, and a restored column
// is of such IDs, it says so.
void pass_dumped_ids(Connection& connection, const Manifest& manifest);

}  // namespace baton::cli
