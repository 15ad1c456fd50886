#include "cli/dump/transaction_ids.h"

#include <fmt/core.h>

#include <algorithm>

#include "cli/dump/session.h"
#include "txn/outcomes.h"

namespace baton::cli {
namespace {

// A query for the highest ID in each restored column of them. Anyone can store one too high to be
// real.
std::vector<std::string> highest_id_queries(Connection& connection, const Manifest& manifest) {
  std::vector<std::string> queries;
  for (const Row& row : connection.query(
           "SELECT nspname, relname, attname FROM pg_catalog.pg_attribute "
           "JOIN pg_catalog.pg_class c ON c.oid = attrelid "
           "JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace "
           "WHERE NOT attisdropped AND pg_catalog.format_type(atttypid, -1) = 'xid8'")) {
    const std::string table = quote_identifier(row[0]) + "." + quote_identifier(row[1]);
    if (std::ranges::count(manifest.parts, table, &Part::table) != 0) {
      queries.push_back(
          fmt::format("SELECT coalesce(max({0}::text::bigint), 0) FROM {1} WHERE {0} <= '{2}'",
                      quote_identifier(row[2]), table, raw(txn::kHighestSkippedId)));
    }
  }
  return queries;
}

}  // namespace

void pass_dumped_ids(Connection& connection, const Manifest& manifest) {
  const std::vector<std::string> queries = highest_id_queries(connection, manifest);
  std::uint64_t last = manifest.next_id.empty() ? 0 : std::stoull(manifest.next_id) - 1;
  for (const std::string& query : manifest.next_id.empty() ? queries : std::vector<std::string>()) {
    last = std::max<std::uint64_t>(last, std::stoull(connection.query_row(query)[0]));
  }
  if (server_of(connection) == Server::kBaton &&
      connection.query_row("SHOW is_superuser")[0] == "on") {
    connection.query(fmt::format("SELECT baton_skip_transaction_ids('{}')", last));
  } else if (!queries.empty()) {
    fmt::print(stderr,
               "the rows hold transaction IDs up to {0}, which this database may give again. On "
               "Baton, have a superuser run SELECT baton_skip_transaction_ids('{0}')\n",
               last);
  }
}

}  // namespace baton::cli
