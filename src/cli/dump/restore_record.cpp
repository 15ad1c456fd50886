#include "cli/dump/restore_record.h"

#include <algorithm>
#include <stdexcept>

namespace baton::cli {
namespace {

constexpr const char* kIdentityPrefix = "dump ";

bool add(Connection& connection, const std::string& step) {
  return !connection
              .query("INSERT INTO baton_restore.done VALUES (" + quote_literal(step) +
                     ") ON CONFLICT DO NOTHING RETURNING 1")
              .empty();
}

}  // namespace

RestoreRecord::RestoreRecord(Connection& connection, const std::string& checksum,
                             absl::FunctionRef<bool(const std::set<std::string>&)> is_ours)
    : identity_(kIdentityPrefix + checksum) {
  if (connection.query_row("SELECT pg_catalog.to_regclass('baton_restore.done')")[0].empty()) {
    return;
  }
  done_ = read(connection);
  const auto is_identity = [](const std::string& step) {
    return step.starts_with(kIdentityPrefix);
  };
  if (!was_done(identity_) && (std::ranges::any_of(done_, is_identity) || !is_ours(done_))) {
    throw std::runtime_error(
        "the database has an unfinished restore of another dump, or of other tables. Finish that "
        "one, or drop what it restored and the schema baton_restore");
  }
}

std::set<std::string> RestoreRecord::read(Connection& connection) {
  std::set<std::string> done;
  for (const Row& row : connection.query("SELECT step FROM baton_restore.done")) {
    done.insert(row[0]);
  }
  return done;
}

void RestoreRecord::begin(Connection& connection, const std::set<std::string>& notes) const {
  if (!is_resumed()) {
    connection.query(
        "CREATE SCHEMA baton_restore; CREATE TABLE baton_restore.done (step text PRIMARY KEY)");
  }
  add(connection, identity_);
  for (const std::string& note : notes) {
    add(connection, note);
  }
}

void RestoreRecord::close(Connection& connection, std::set<Object> relations) {
  relations.insert({"baton_restore", "done"});
  std::string oids = " ";
  // Not by a scan of pg_class, for which a transaction that has made many tables has no room.
  for (const auto& [schema, name] : relations) {
    const std::string relation = quote_identifier(schema) + "." + quote_identifier(name);
    oids += connection.query_row("SELECT coalesce(pg_catalog.to_regclass(" +
                                 quote_literal(relation) + ")::oid, 0)")[0] +
            " ";
  }
  connection.query("COMMENT ON SCHEMA baton_restore IS " + quote_literal(oids));
}

void RestoreRecord::drop(Connection& connection) {
  connection.query("DROP TABLE baton_restore.done; DROP SCHEMA baton_restore");
}

// Two steps can want each other's tables, so one that loses to another runs again.
void RestoreRecord::once(Connection& connection, const std::string& step,
                         absl::FunctionRef<void()> work) {
  for (;;) {
    try {
      connection.query("BEGIN ISOLATION LEVEL READ COMMITTED");
      if (add(connection, step)) {
        work();
      }
      connection.query("COMMIT");
      return;
    } catch (const ClientError& error) {
      if (error.sqlstate != "40P01" && error.sqlstate != "40001") {
        throw;
      }
      connection.query("ROLLBACK");
    }
  }
}

}  // namespace baton::cli
