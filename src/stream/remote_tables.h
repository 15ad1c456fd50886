// The tables that a publisher publishes, and the statements that read them in one snapshot.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "base/error.h"
#include "catalog/call_digest.h"
#include "stream/progress.h"
#include "stream/publisher.h"

namespace baton::stream {

// PostgreSQL's, by name. Its stream does not tell a column from one that has taken its name.
using ColumnNumbers = std::map<std::string, std::uint16_t>;

struct RemoteTable {
  // As it was at `since`.
  TableSource as_source_of(const catalog::Table& table, Lsn since, TableSource::Basis basis) const;

  std::uint64_t oid = 0;
  std::string schema;
  std::string name;
  bool is_partitioned = false;
  std::vector<std::string> columns;
  std::string filter;                    // SQL. Empty for all rows.
  bool has_unpublished_columns = false;  // From complete_columns().
  ColumnNumbers numbers;
};

// Throws 42704 if one of the publications does not exist.
std::vector<RemoteTable> list_remote_tables(Publisher& publisher,
                                            std::span<const std::string> publications);

// Adds the `wanted` generated columns, which are not published. Gives each column's type, or for a
// domain the one beneath it.
std::vector<types::Type> complete_columns(Publisher& publisher, RemoteTable& table,
                                          absl::FunctionRef<bool(const std::string&)> wanted);

// The publisher's functions, except those of extensions.
std::vector<catalog::FunctionText> read_functions(Publisher& publisher);

// The expressions of generated columns, by schema, table and column, as
// catalog::with_digest_of_calls() gives them.
using Formulas = std::map<std::tuple<std::string, std::string, std::string>, std::string>;
// Of the tables with those names, in any schema.
Formulas read_formulas(Publisher& publisher, std::span<const std::string> tables);

// Keeps the snapshot for as long as this connection lasts, under the name that it returns.
std::string take_over_snapshot(Publisher& publisher, const std::string& snapshot);

// Pieces that follow how the rows are stored, and together have each row once. There is at least
// one.
std::vector<std::string> cut_into_ranges(Publisher& publisher, const RemoteTable& table,
                                         const std::string& snapshot);

// 40001. Since the snapshot, the name has passed to another table, or PostgreSQL has rewritten it,
// so that it would look empty.
struct TableRewritten : SqlError {
  explicit TableRewritten(const RemoteTable& table);
};

// Starts a transaction and a COPY of the range's `columns`, as text. If it throws TableRewritten,
// the connection is ready for another table.
void start_reading(Publisher& publisher, const RemoteTable& table, const std::string& snapshot,
                   const std::string& range);

}  // namespace baton::stream
