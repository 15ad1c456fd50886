#include "cli/dump/sequence_state.h"

#include <fmt/core.h>

namespace baton::cli {
namespace {

// The furthest value in the owning column that the sequence could give again. Empty if none.
std::string furthest_value_ahead(Connection& connection, const std::string& oid,
                                 const std::string& last) {
  const std::vector<Row> owners = connection.query(fmt::format(
      R"(SELECT attrelid::pg_catalog.regclass, attname, seqincrement > 0, seqmin, seqmax
         FROM pg_catalog.pg_depend JOIN pg_catalog.pg_sequence ON seqrelid = objid
         JOIN pg_catalog.pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
         WHERE classid = 1259 AND objid = {} AND NOT seqcycle AND atttypid IN (20, 21, 23)
           AND pg_catalog.has_column_privilege(attrelid, attnum, 'SELECT')
           AND EXISTS (SELECT FROM pg_catalog.pg_index WHERE indrelid = attrelid
                       AND indkey[0] = attnum AND indisvalid AND indpred IS NULL))",
      oid));
  if (owners.empty()) {
    return "";
  }
  const Row& owner = owners.front();
  const bool rises = owner[2] == "t";
  return connection.query_row(fmt::format(
      "SELECT pg_catalog.{0}({1}) FROM {2} WHERE {1} BETWEEN {3} AND {4}", rises ? "max" : "min",
      quote_identifier(owner[1]), owner[0], rises ? last : owner[3], rises ? owner[4] : last))[0];
}

}  // namespace

std::string setval_statement(Connection& connection, const std::string& oid,
                             const std::string& name, bool may_be_old) {
  const Row now = connection.query_row("SELECT last_value, is_called FROM " + name);
  const std::string ahead = may_be_old ? furthest_value_ahead(connection, oid, now[0]) : "";
  return fmt::format("SELECT pg_catalog.setval({}, {}, {})", quote_literal(name),
                     ahead.empty() ? now[0] : ahead, !ahead.empty() || now[1] == "t");
}

}  // namespace baton::cli
