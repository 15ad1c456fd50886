// The tables that a publisher publishes, and the statements that read them in one snapshot.
#pragma once

#include <span>

#include "stream/publisher.h"

namespace baton::stream {

struct RemoteTable {
  std::uint64_t oid = 0;
  std::string schema;
  std::string name;
  bool is_partitioned = false;
  std::vector<std::string> columns;
  std::string filter;  // SQL. Empty for all rows.
};

// Throws 42704 if one of the publications does not exist.
std::vector<RemoteTable> list_remote_tables(Publisher& publisher,
                                            std::span<const std::string> publications);

// Keeps the snapshot for as long as this connection lasts, under the name that it returns.
std::string take_over_snapshot(Publisher& publisher, const std::string& snapshot);

// Pieces that follow how the rows are stored, and together have each row once. There is at least
// one.
std::vector<std::string> cut_into_ranges(Publisher& publisher, const RemoteTable& table,
                                         const std::string& snapshot);

// Starts a transaction and a COPY of the range's `columns`, as text. Throws 40001 if PostgreSQL has
// rewritten the table since the snapshot, in which it would look empty.
void start_reading(Publisher& publisher, const RemoteTable& table, const std::string& snapshot,
                   const std::string& range);

}  // namespace baton::stream
