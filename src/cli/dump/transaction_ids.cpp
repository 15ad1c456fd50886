#include "cli/dump/transaction_ids.h"

#include <fmt/core.h>

#include <algorithm>

#include "cli/dump/session.h"
#include "txn/outcomes.h"

namespace baton::cli {
namespace {

// A query for the highest ID in each restored column of them. That is an xid8 (5069), or a bigint
// (20) whose default is an ID. Anyone can store one too high to be real.
std::vector<std::string> highest_id_queries(Connection& connection, const Manifest& manifest) {
  std::vector<std::string> queries;
  for (const Row& row : connection.query(
           "SELECT nspname, relname, attname FROM pg_catalog.pg_attribute "
           "JOIN pg_catalog.pg_class c ON c.oid = attrelid "
           "JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace "
           "JOIN pg_catalog.pg_type t ON t.oid = atttypid "
           "LEFT JOIN pg_catalog.pg_attrdef ON adrelid = attrelid AND adnum = attnum "
           "WHERE NOT attisdropped AND (atttypid IN (20, 5069) OR atttypid >= 16384) AND "
           "(5069 IN (atttypid, typbasetype) OR 20 IN (atttypid, typbasetype) AND "
           "coalesce(pg_catalog.pg_get_expr(adbin, adrelid), typdefault) ~ "
           "'txid_current|pg_current_xact_id')")) {
    const std::string table = quote_identifier(row[0]) + "." + quote_identifier(row[1]);
    if (std::ranges::count(manifest.parts, table, &Part::table) != 0) {
      queries.push_back(fmt::format(
          "SELECT coalesce(max({0}::text::bigint), 0) FROM {1} WHERE {0} BETWEEN '0' AND '{2}'",
          quote_identifier(row[2]), table, raw(txn::kHighestSkippedId)));
    }
  }
  return queries;
}

std::uint64_t last_dumped_id(Connection& connection, const Manifest& manifest) {
  if (!manifest.next_id.empty()) {
    return std::stoull(manifest.next_id) - 1;
  }
  std::uint64_t last = 0;
  for (const std::string& query : highest_id_queries(connection, manifest)) {
    last = std::max<std::uint64_t>(last, std::stoull(connection.query_row(query)[0]));
  }
  return last;
}

// An older dump has no next ID, and any bigint may hold one. But those releases skipped no IDs, and
// logged each that they showed or stored. So there are fewer of them than bytes of log.
std::uint64_t bound_on_unmarked_ids(Connection& connection, const Manifest& manifest) {
  if (!manifest.next_id.empty() || manifest.position.empty()) {
    return 0;
  }
  return std::stoull(connection.query_row(
      fmt::format("SELECT {}::pg_lsn - '0/0'::pg_lsn", quote_literal(manifest.position)))[0]);
}

bool may_skip_ids(Connection& connection) {
  return connection.query_row("SHOW is_superuser")[0] == "on";
}

bool would_give_again(Connection& connection, std::uint64_t id) {
  return std::stoull(connection.query_row("SELECT pg_catalog.txid_current()")[0]) <= id;
}

std::string skip_through(std::uint64_t last) {
  return fmt::format("SELECT baton_skip_transaction_ids('{}')", last);
}

}  // namespace

void require_means_to_pass_ids(Connection& connection, const Manifest& manifest) {
  if (server_of(connection) != Server::kBaton || may_skip_ids(connection) ||
      highest_id_queries(connection, manifest).empty()) {
    return;
  }
  if (const std::uint64_t last = last_dumped_id(connection, manifest);
      would_give_again(connection, last)) {
    throw std::runtime_error(
        "the rows hold transaction IDs that this database would give again. Have a superuser run " +
        skip_through(last));
  }
}

void pass_dumped_ids(Connection& connection, const Manifest& manifest) {
  require_means_to_pass_ids(connection, manifest);
  const std::uint64_t last =
      std::max(last_dumped_id(connection, manifest), bound_on_unmarked_ids(connection, manifest));
  if (server_of(connection) == Server::kBaton) {
    if (may_skip_ids(connection)) {
      connection.query(skip_through(last));
    } else if (would_give_again(connection, last)) {
      fmt::print(stderr, "if the rows hold transaction IDs, have a superuser run {}\n",
                 skip_through(last));
    }
  } else if (!highest_id_queries(connection, manifest).empty()) {
    fmt::print(stderr,
               "the rows hold transaction IDs up to {}, which this database may give again\n",
               last);
  }
}

}  // namespace baton::cli
