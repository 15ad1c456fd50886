#include "cli/old_releases/waiting_values.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "cli/dump/step_names.h"

namespace baton::cli {
namespace {

constexpr const char* kPostpone = " SET (baton_postponed = ";

struct Generated {
  std::string name;
  bool waits = false;
  bool calls_routines = false;
};

// An earlier release says only that some column of a table waits.
bool tells_which_columns_wait(Connection& connection) {
  connection.query("SAVEPOINT asking");
  try {
    connection.query("SELECT pg_catalog.baton_upgrade_state(NULL::regclass, NULL::text)");
  } catch (const ClientError& error) {
    if (error.sqlstate != "42883") {
      throw;
    }
    connection.query("ROLLBACK TO asking; RELEASE asking");
    return false;
  }
  connection.query("RELEASE asking");
  return true;
}

std::vector<Generated> generated_columns(Connection& connection, const std::string& oid) {
  const bool tells_columns = tells_which_columns_wait(connection);
  std::vector<Generated> columns;
  for (const Row& row : connection.query(
           fmt::format("SELECT attname, pg_catalog.baton_upgrade_state(attrelid::regclass{}), "
                       "pg_catalog.pg_get_expr(adbin, adrelid) FROM pg_catalog.pg_attribute "
                       "JOIN pg_catalog.pg_attrdef ON adrelid = attrelid AND adnum = attnum "
                       "WHERE attrelid = {} AND attgenerated = 's' ORDER BY attnum",
                       tells_columns ? ", attname::text" : "", oid))) {
    columns.push_back({row[0], !row[1].empty(), !routines_called_in(row[2]).empty()});
  }
  return columns;
}

// New values could then part a row from its parent.
bool is_in_foreign_key(Connection& connection, const std::string& oid) {
  return !connection
              .query(
                  fmt::format("SELECT FROM pg_catalog.pg_attribute, pg_catalog.pg_constraint "
                              "WHERE attrelid = {0} AND attgenerated = 's' AND contype = 'f' AND "
                              "(conrelid = {0} AND attnum = ANY (conkey) OR "
                              "confrelid = {0} AND attnum = ANY (confkey))",
                              oid))
              .empty();
}

}  // namespace

bool carry_generated_values(Connection& connection, const std::string& oid, const std::string& name,
                            const Object& table, Definitions& definitions) {
  const std::vector<Generated> columns = generated_columns(connection, oid);
  const auto can_be_had_again = [](const Generated& each) {
    return each.waits && !each.calls_routines;
  };
  if (std::ranges::all_of(columns, can_be_had_again) && !is_in_foreign_key(connection, oid)) {
    return false;
  }
  for (const Generated& column : columns) {
    if (column.waits) {
      fmt::print(stderr,
                 "warning: {}.{} awaits its upgrade. Its values are dumped as they are stored, and "
                 "it will wait after a restore too\n",
                 name, quote_identifier(column.name));
      definitions.after_views.push_back(
          {fmt::format("ALTER TABLE {}{}{})", name, kPostpone, quote_literal(column.name)),
           {table}});
    }
  }
  return true;
}

void refuse_waiting_values(const Definitions& definitions) {
  for (const Step& step : definitions.after_views) {
    if (step.sql.starts_with("ALTER TABLE ") &&
        step.sql.starts_with(SqlText(step.sql).text({0, 5}) + kPostpone)) {
      throw std::runtime_error(fmt::format(
          "a generated column of {} awaits its upgrade, and PostgreSQL would compute other values "
          "for it. Mend it in the source, as the runbook says under \"After an upgrade\", and dump "
          "again",
          step.needs.at(0).text()));
    }
  }
}

}  // namespace baton::cli
