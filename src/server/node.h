#pragma once

#include "server/config.h"

namespace baton::server {

// Runs one node until SIGINT or SIGTERM, logging to standard error. Call it before the process has
// started any thread. Throws a std::exception that says why if the node cannot start or go on.
void run_node(const Config& config);

}  // namespace baton::server
