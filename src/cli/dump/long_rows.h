// Finds the rows of a PostgreSQL database that come closest to Baton's limits on keys and rows.
// PostgreSQL compresses a long key and moves short values out of a wide row, so it can hold more.
#pragma once

#include <string>
#include <vector>

#include "cli/dump/dump.h"
#include "cli/dump/manifest.h"
#include "cli/dump/part_copier.h"

namespace baton::cli {

struct LongRow {
  Part table;        // Any one of its parts.
  std::string text;  // As COPY takes it, with all of the part's columns.
};

// Reads, with the dump's workers, each table that is very wide or has an index on values of
// unbounded length. Gives the longest row of the table, and that with the longest key of each
// index, unless it is far below the limit.
std::vector<LongRow> find_long_rows(Connection& postgres, const DumpOptions& options,
                                    const Reading& reading, const std::vector<Part>& parts);

}  // namespace baton::cli
