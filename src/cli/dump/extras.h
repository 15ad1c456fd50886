// The definitions that do not shape the rows: comments, publications and replica identities.
#pragma once

#include "cli/client/connection.h"
#include "cli/dump/definitions.h"

namespace baton::cli {

// Adds them, from the connection's current snapshot.
void read_extras(Connection& connection, Schema& schema);

}  // namespace baton::cli
