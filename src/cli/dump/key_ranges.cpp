#include "cli/dump/key_ranges.h"

#include <fmt/format.h>

#include <algorithm>

namespace baton::cli {
namespace {

std::vector<std::string> tree_bounds(Connection& baton, const TableToDump& table,
                                     SplitLimits limits) {
  std::vector<std::string> bounds;
  for (const Row& row : baton.query(fmt::format(
           "SELECT encode(bound, 'hex') FROM unnest(baton_split({}::regclass, {}, {})) AS bound",
           table.oid, std::min<std::uint64_t>(limits.rows_per_range, INT64_MAX),
           limits.most_ranges))) {
    bounds.push_back(quote_literal(row[0]));
  }
  return bounds;
}

// Before version 14 each range would read the whole table. One that was never analyzed is taken to
// have 50 rows in a block.
std::vector<std::string> block_bounds(Connection& postgres, const TableToDump& table,
                                      SplitLimits limits) {
  const Row size = postgres.query_row(fmt::format(
      "SELECT pg_relation_size(oid) / current_setting('block_size')::int, "
      "CASE WHEN relpages > 0 AND reltuples > 0 THEN ceil(reltuples / relpages) ELSE 50 END, "
      "current_setting('server_version_num')::int >= 140000 FROM pg_class WHERE oid = {}",
      table.oid));
  const std::uint64_t blocks = size[2] == "t" ? std::stoull(size[0]) : 0;
  const std::uint64_t ranges = std::min<std::uint64_t>(
      {blocks * std::stoull(size[1]) / limits.rows_per_range + 1, limits.most_ranges, blocks});
  std::vector<std::string> bounds;
  for (std::uint64_t i = 1; i < ranges; ++i) {
    bounds.push_back(fmt::format("'({},0)'", blocks * i / ranges));
  }
  return bounds;
}

}  // namespace

std::vector<std::string> split_table(Connection& connection, Server server,
                                     const TableToDump& table, SplitLimits limits) {
  const bool is_baton = server == Server::kBaton;
  const std::vector<std::string> bounds =
      (is_baton ? tree_bounds : block_bounds)(connection, table, limits);
  std::vector<std::string> ranges;
  for (std::size_t i = 0; i <= bounds.size(); ++i) {
    std::vector<std::string> ends;
    if (i > 0) {
      ends.push_back((is_baton ? "KEY_FROM " : "ctid >= ") + bounds[i - 1]);
    }
    if (i < bounds.size()) {
      ends.push_back((is_baton ? "KEY_BELOW " : "ctid < ") + bounds[i]);
    }
    ranges.push_back(fmt::to_string(fmt::join(ends, is_baton ? ", " : " AND ")));
  }
  return ranges;
}

// On PostgreSQL, a worker that queued behind a schema change, which waits for the dump's own lock,
// would wait for ever.
std::string copy_statement(Server server, const Part& part) {
  const std::string whole = fmt::format("COPY {} TO STDOUT", part.copy_target());
  if (server == Server::kBaton) {
    std::vector<std::string> options = {"SPLIT_ROWS", part.range,
                                        part.generated.empty() ? "" : "KEEP_GENERATED"};
    std::erase(options, "");
    return fmt::format("{} ({})", whole, fmt::join(options, ", "));
  }
  return fmt::format(
      "LOCK TABLE ONLY {} IN ACCESS SHARE MODE NOWAIT; {}", part.table,
      part.range.empty() && part.generated.empty() && !part.columns.empty()
          ? whole
          : fmt::format("COPY (SELECT {} FROM ONLY {} WHERE {}) TO STDOUT", part.all_columns(),
                        part.table, part.range.empty() ? "true" : part.range));
}

}  // namespace baton::cli
