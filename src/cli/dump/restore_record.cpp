#include "cli/dump/restore_record.h"

#include <stdexcept>

namespace baton::cli {
namespace {

bool add(Connection& connection, const std::string& step) {
  return !connection
              .query("INSERT INTO baton_restore.done VALUES (" + quote_literal(step) +
                     ") ON CONFLICT DO NOTHING RETURNING 1")
              .empty();
}

}  // namespace

RestoreRecord::RestoreRecord(Connection& connection, std::string identity)
    : identity_(std::move(identity)) {
  if (connection.query_row("SELECT pg_catalog.to_regclass('baton_restore.done')")[0].empty()) {
    return;
  }
  for (const Row& row : connection.query("SELECT step FROM baton_restore.done")) {
    done_.insert(row[0]);
  }
  if (!was_done(identity_)) {
    throw std::runtime_error(
        "the database has an unfinished restore of another dump, or of other tables. Finish that "
        "one, or drop what it restored and the schema baton_restore");
  }
}

void RestoreRecord::create(Connection& connection) const {
  connection.query(
      "CREATE SCHEMA baton_restore; CREATE TABLE baton_restore.done (step text PRIMARY KEY)");
  add(connection, identity_);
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
