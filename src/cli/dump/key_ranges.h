// Splits a table into ranges of about equal size, so that several workers can read it. They follow
// how the rows are stored, and not their values: Baton's tree, or PostgreSQL's blocks.
//
// Invariant: the first range has no lower bound, the last has no upper bound, and neighbours share
// one. Every row is therefore in exactly one range, however badly the bounds were chosen.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cli/client/connection.h"
#include "cli/dump/definitions.h"
#include "cli/dump/session.h"

namespace baton::cli {

struct SplitLimits {
  std::uint64_t rows_per_range = 0;  // What to aim for.
  std::uint64_t most_ranges = 0;
};

// A table that is not split gets a single empty range.
std::vector<std::string> split_table(Connection& connection, Server server,
                                     const TableToDump& table, SplitLimits limits);

// The statement that reads the part.
std::string copy_statement(Server server, const Part& part);

}  // namespace baton::cli
