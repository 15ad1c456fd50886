// Reads comments and replica identities, and Baton's publications.
#pragma once

#include "cli/client/connection.h"
#include "cli/dump/definitions.h"
#include "cli/dump/session.h"

namespace baton::cli {

void read_extras(Connection& connection, Server server, Schema& schema);

}  // namespace baton::cli
