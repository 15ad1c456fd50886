// Lists the names and types of the columns in a dump's parts.
#pragma once

#include "cli/dump/definitions.h"

namespace baton::cli {

// For those of the `tables` that have `parts`, in the connection's current snapshot.
std::vector<TableLayout> read_layouts(Connection& connection,
                                      const std::vector<TableToDump>& tables,
                                      const std::vector<Part>& parts);

}  // namespace baton::cli
