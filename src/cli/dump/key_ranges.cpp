#include "cli/dump/key_ranges.h"

#include <fmt/format.h>

#include <algorithm>

namespace baton::cli {
namespace {

// Costs two lookups, whatever the table's size.
std::vector<std::string> integer_bounds(Connection& connection, const TableToDump& table,
                                        SplitLimits limits) {
  const auto end = [&](std::string_view direction) {
    return connection.query(fmt::format("SELECT {0} FROM {1} ORDER BY {0} {2} LIMIT 1", table.key,
                                        table.name, direction));
  };
  const std::vector<Row> lowest = end("ASC");
  if (lowest.empty()) {
    return {};
  }
  return even_bounds(std::stoll(lowest[0][0]), std::stoll(end("DESC").at(0)[0]), limits);
}

// Works for any key, but steps over every row once.
std::vector<std::string> counted_bounds(Connection& connection, const TableToDump& table,
                                        SplitLimits limits) {
  std::vector<std::string> bounds;
  for (;;) {
    const std::string after =
        bounds.empty() ? "" : fmt::format("WHERE {} > {}", table.key, bounds.back());
    const std::vector<Row> next =
        connection.query(fmt::format("SELECT {0} FROM {1} {2} ORDER BY {0} LIMIT 1 OFFSET {3}",
                                     table.key, table.name, after, limits.rows_per_range));
    if (next.empty()) {
      return bounds;
    }
    bounds.push_back(quote_literal(next[0][0]));
  }
}

}  // namespace

std::vector<std::string> split_table(Connection& connection, const TableToDump& table,
                                     SplitLimits limits) {
  if (table.key.empty()) {
    return {""};
  }
  return ranges_between(table.key, table.key_is_one_integer
                                       ? integer_bounds(connection, table, limits)
                                       : counted_bounds(connection, table, limits));
}

std::vector<std::string> even_bounds(std::int64_t lowest, std::int64_t highest,
                                     SplitLimits limits) {
  const __int128 width = __int128{highest} - lowest + 1;
  const __int128 wanted = (width + limits.rows_per_range - 1) / limits.rows_per_range;
  const __int128 ranges = std::min<__int128>(wanted, limits.most_ranges);
  std::vector<std::string> bounds;
  for (__int128 i = 1; i < ranges; ++i) {
    bounds.push_back(std::to_string(static_cast<std::int64_t>(lowest + width * i / ranges)));
  }
  return bounds;
}

std::vector<std::string> ranges_between(const std::string& key,
                                        const std::vector<std::string>& bounds) {
  std::vector<std::string> ranges;
  for (std::size_t i = 0; i <= bounds.size(); ++i) {
    std::vector<std::string> conditions;
    if (i > 0) {
      conditions.push_back(fmt::format("{} >= {}", key, bounds[i - 1]));
    }
    if (i < bounds.size()) {
      conditions.push_back(fmt::format("{} < {}", key, bounds[i]));
    }
    ranges.push_back(fmt::format("{}", fmt::join(conditions, " AND ")));
  }
  return ranges;
}

}  // namespace baton::cli
