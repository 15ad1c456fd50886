// Splits a table into ranges of its primary key, so that several workers can read it.
//
// Invariant: the first range has no lower bound, the last has no upper bound, and neighbours share
// one. Every row is therefore in exactly one range, however badly the bounds were chosen.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cli/client/connection.h"
#include "cli/dump/definitions.h"

namespace baton::cli {

struct SplitLimits {
  std::uint64_t rows_per_range = 0;  // What to aim for.
  std::uint64_t most_ranges = 0;     // For integer keys, whose gaps could otherwise mean billions.
};

// Returns SQL conditions. A table that is not split gets a single empty one.
std::vector<std::string> split_table(Connection& connection, const TableToDump& table,
                                     SplitLimits limits);

// The bounds that cut [lowest, highest] into ranges of equal width.
std::vector<std::string> even_bounds(std::int64_t lowest, std::int64_t highest, SplitLimits limits);

// The conditions that the ascending SQL constants in `bounds` make on `key`.
std::vector<std::string> ranges_between(const std::string& key,
                                        const std::vector<std::string>& bounds);

}  // namespace baton::cli
