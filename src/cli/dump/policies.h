#pragma once

#include "cli/dump/definitions.h"

namespace baton::cli {

// Row security and rules, which a restore sets after the rows.
void read_policies(Connection& connection, Schema& schema);

}  // namespace baton::cli
