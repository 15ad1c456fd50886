// Sends one part's rows to a server.
#pragma once

#include "cli/dump/manifest.h"
#include "cli/dump/progress.h"
#include "cli/dump/session.h"

namespace baton::cli {

// The statement that takes rows with all of the part's columns.
std::string load_statement(const Part& part);

// In the caller's transaction. Throws unless the part is sound and the server took every row.
void load_part(Connection& connection, Server server, const DumpFolder& folder, const Part& part,
               Progress& progress);

}  // namespace baton::cli
