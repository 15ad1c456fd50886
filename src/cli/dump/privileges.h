// Reads roles, owners and grants from pg_catalog, and turns them into SQL.
#pragma once

#include "cli/client/connection.h"
#include "cli/dump/definitions.h"

namespace baton::cli {

// Fills in `roles` and `privileges`, in the connection's current snapshot. The source's bootstrap
// superuser stands for whoever restores. Only a superuser's dump has the password verifiers.
void read_privileges(Connection& connection, Schema& schema);

}  // namespace baton::cli
