// The definitions that do not shape the rows: comments, publications and replica identities.
#pragma once

#include "cli/client/connection.h"
#include "cli/dump/manifest.h"

namespace baton::cli {

// Adds them, from the connection's current snapshot.
void read_extras(Connection& connection, Definitions& definitions);

}  // namespace baton::cli
